"""The page shows a live attack first, and no doubtful figure as a certain one."""

from local_cluster import eventually
from page import QUIET_SCENARIO
from web_on_call_test import OnCallTestCase

STATUS = {"window": 500, "window_seconds": 1, "health": {}, "planner": {"store_reachable": True}}


def alert(host, since, query="q", **more):
    began = {"since_window": since, "since": f"1970-01-01T00:00:{since:02}Z"}
    named = {"id": host, "query": query, "labels": {}, "key": {"host": host}}
    return {**named, **began, "values": {"n": 7}, "values_window": 9, "duration_seconds": 5, **more}


class DoubtTest(OnCallTestCase):
    def drawn(self, module, expression, data):
        """The text of what the expression gives, which has the module as `m`."""
        script = f"""const [data, status, done] = arguments;
            Promise.all([import("./{module}.js"), import("./dom.js")]).then(async ([m, dom]) =>
              done(dom.html("div", {{}}, {expression}).textContent))"""
        return self.browser.execute_async_script(script, data, STATUS)

    def attacks(self, *alerts):
        return self.drawn("attacks", "m.attacksTable(data, {}, status, {limit: 99}).view", alerts)

    def test_a_live_attack_is_not_folded_behind_newer_ones(self):
        self.start_quiet()
        live = alert("live", 1, isFiring=True)
        ended = [alert(f"h{i}", 50 - i, event="end", reason="cleared") for i in range(30)]
        self.assertIn("host live", self.attacks(*ended, live, alert("x", 1, query="other")))
        firing = [alert("unsure", 2, certainty="suspected"), live]
        self.assertIn("host live", self.drawn("alerts", "m.alertsView(data, status)", firing))

    def test_a_doubtful_figure_is_marked(self):
        self.start_quiet()
        self.assertIn("≥ 5 s", self.attacks(alert("h", 1, event="end", reason="displaced")))
        self.assertNotIn("≥ 5 s", self.attacks(alert("h", 1, event="end", reason="cleared")))
        self.assertIn("n 7 seen", self.attacks(alert("h", 1, certainty="suspected")))

    def test_a_suspects_graph_has_its_lower_bound(self):
        self.start_quiet()
        entry = {"keys": {"port": 80}, "bounds": {"n": [900, None]}}
        result = {"window": 1, "keys": ["port"], "rows": [], "affected": [entry]}
        graph = """await import("./series.js").then(({ Series }) => {
            const series = new Series({key: {port: "80"}}, {first: 0, last: 2}, 1);
            series.add(data);
            return m.graphView(series, "q", status) })"""
        result["suspects"] = [{"port": 80, "n": 900}]
        self.assertIn("peak 900 or more", self.drawn("graph", graph, result))

    def test_an_early_or_ending_alert_and_an_estimate_are_shown_for_what_they_are(self):
        self.start_quiet()
        firing = "m.alertsView(data, status)"
        early = {**alert("h", 1, certainty="suspected"), "since_window": 500}
        text = self.drawn("alerts", firing, [early])
        self.assertIn("early", text)
        self.assertNotIn("missing", text)
        for answer, window, values in ("present", 20, {"n": 99}), ("absent", 21, None):
            latest = {"answer": answer, "window": window, "values": values}
            self.assertIn("n 99", self.drawn("alerts", firing, [alert("h", 1, latest=latest)]))
        event = {**early, "event": "start", "early": True, "window": 0, "start": "1970-01-01"}
        log = "(() => { const log = new m.EventLog(); log.add(data); return log.view() })()"
        self.assertIn("00:00:01", self.drawn("alerts", log, event))

        entries = [({}, [1, 9]), ({"port": 80}, [80, 120])]
        affected = [{"keys": keys, "bounds": {"n": bounds}} for keys, bounds in entries]
        result = {"version": 1, "window": 1, "keys": ["port"], "rows": [], "affected": affected}
        sampled = {"one_in": 8, "estimate": [{"port": 80, "n": 99}, {"port": 81, "n": 8}]}
        text = self.drawn("query_detail", "m.resultView(data)", {**result, "sampled": sampled})
        for part in "99 (80 to 120)", "8 (1 to 9)", "any other key":
            self.assertIn(part, text)
        graph = """await import("./series.js").then(({ Series }) => {
            const series = new Series({key: {}, isGroup: true}, {first: 0, last: 2}, 1);
            series.add(data);
            return m.graphView(series, "q", status) })"""
        result["suspects"] = [{"port": 80, "n": 80}]
        self.assertIn("peak 80 or more", self.drawn("graph", graph, result))

    def test_an_alert_that_was_open_but_in_doubt_is_listed(self):
        self.start_quiet()
        listed = "`${new m.Attacks({first: 10, last: 20}, 1).list(data).length}`"
        for window, count in (25, "1"), (9, "0"):
            ended = {**alert("q", 0), "event": "end", "last_window": 4, "window": window}
            self.assertEqual(self.drawn("attacks", listed, [ended]), count)

    def test_a_long_querys_windows_have_their_own_length(self):
        self.start_quiet()
        listed = "`${new m.Attacks({first: 10, last: 20}, 1).list(data).length}`"
        self.assertEqual(
            self.drawn("attacks", listed, [alert("h", 0, since_window=59, seconds=60)]), "1"
        )
        empty = {"version": 1, "keys": [], "rows": [], "affected": [], "status": "exact"}
        self.show_result({**empty, "window": 119, "seconds": 60, "start": "1970-01-01T00:01:00Z"})
        link = "return [...document.links].find((a) => a.textContent == '‹ Earlier').hash"
        self.assertIn("window=59", self.browser.execute_script(link))

    def test_a_long_querys_attack_is_graphed_and_timed_by_its_own_windows(self):
        self.start_quiet()
        ended = alert("h", 0, since_window=1199, last_window=1199, seconds=600, event="end")
        ended.update(reason="cleared", duration_seconds=600)
        self.assertIn("1 window of 10 min", self.attacks(ended))
        link = """dom.html("p", {}, m.attacksTable(data, {}, status, {limit: 9}).view)
            .querySelector("a[href*=graph]").getAttribute("href")"""
        self.assertIn("graph_from=1&graph_to=1798", self.drawn("attacks", link, [ended]))
        graph = """await import("./series.js").then(({ Series }) => {
            const series = new Series({key: {}}, {first: 0, last: 99}, 1);
            series.add(data);
            return m.graphView(series, "q", status) })"""
        result = {"window": 59, "seconds": 60, "keys": [], "rows": [{"n": 5}], "affected": []}
        self.assertIn("whole window of 1 min", self.drawn("graph", graph, result))

    def test_history_asks_for_the_long_windows_around_a_chosen_time(self):
        self.start_quiet()
        asked = """await import("./past.js").then(({ Reading }) => new Promise((resolve) => {
            window.fetch = (url) => new Promise(() => url.includes("history/") && resolve(url));
            const range = {first: 10, last: 20};
            new Reading("events", {}, range, new m.Attacks(range, 1), () => {}) }))"""
        self.assertIn("to=1970-01-01T00%3A00%3A20", self.drawn("attacks", asked, None))

    def test_a_label_finds_no_other_customer_and_is_shown(self):
        self.start_quiet()
        both = [alert(name, 1, labels={"customer": name}) for name in ("acme_1", "acme_10")]
        for words, count in ("customer=acme_1", "1"), ("customer=", "2"), ("acme_1", "2"):
            found = f"`${{m.filterAttacks(data, '{words}').length}}`"
            self.assertEqual(self.drawn("attacks", found, both), count)
        self.add('query q [customer = "acme"] { packets | reduce n = count() }')
        shown = """const cell = document.querySelector("#queries [data-labels]");
                   return cell && getComputedStyle(cell, "::after").content"""
        self.assertIn("customer=acme", eventually(lambda: self.browser.execute_script(shown)))

    def test_a_query_with_many_victims_shows_its_largest(self):
        self.start_quiet()
        firing = [alert(f"h{n}", 50 - n, values={"n": n}) for n in range(1, 6)]
        self.assertIn("host h5", self.drawn("alerts", "m.alertsView(data, status)", firing))

    def test_no_digit_of_a_firing_alert_is_cut_off_on_a_laptop(self):
        self.start_quiet()
        self.browser.set_window_size(1280, 800)
        self.add(
            "query heavy_hitters_bytes_of_customer_123 "
            "{ packets | reduce bytes = sum(ip.len * 1000) by ip.dst | top 1 by bytes }"
        )
        self.see("#alerts", "bytes")
        script = "const box = arguments[0]; return box.scrollWidth - box.clientWidth"
        self.assertEqual(self.browser.execute_script(script, self.find("#alerts")), 0)

    def test_a_mistyped_query_is_not_said_to_have_been_calm(self):
        self.start_quiet()
        self.browser.execute_script("location.hash = 'view=history&query=syn_flo'")
        self.see("#attacks", 'No query named "syn_flo"')

    def test_an_attack_that_was_certain_stays_so_with_a_lower_bound(self):
        self.start_quiet()
        start = alert("h", 1, event="start", window=1, certainty="certain", peak={"n": 7})
        start["peak_exact"] = True
        later = {**start, "event": "update", "window": 30, "certainty": "suspected"}
        table = """(() => {
            const attacks = new m.Attacks({first: 0, last: 20}, 1);
            data.forEach((event) => attacks.add(event));
            return m.attacksTable(attacks.list([]), {}, status, {limit: 9}).view })()"""
        for events in [start], [start, later]:
            text = self.drawn("attacks", table, events)
            self.assertIn("n ≥ 7", text)
            self.assertNotIn("suspected", text)

    def test_the_bounds_of_a_wide_entry_are_not_shown_as_an_attack(self):
        self.start_quiet()
        entry = {"keys": {}, "reason": "switch_missing", "bounds": {"syns": [3001, None]}}
        result = {"version": 1, "window": 1, "start": "1970-01-01T00:00:01Z", "keys": ["ip.dst"]}
        shown = self.show_result({**result, "status": "degraded", "rows": [], "affected": [entry]})
        self.assertIn("only if it is a row", " ".join(shown))

    def test_history_follows_a_filter_in_the_url(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#events", "start")
        self.browser.execute_script("location.hash = 'view=history&filter=nothing'")
        self.see("#attacks", "No attack matches")
        self.browser.execute_script("location.hash = 'view=history&filter=total'")
        self.see("#attacks", "the whole query")

    def test_an_edit_of_a_table_does_not_show_an_attack_as_cleared(self):
        self.start_quiet()
        source = """table t from "t.csv" by prefix;
            query q { packets | lookup t on ip.dst | reduce n = count() by name }"""
        for name in "acme", "apex":
            self.write("t.csv", f"prefix,name\n0.0.0.0/0,{name}\n")
            self.add(source)
            self.see("#alerts", name)
        self.see("#events td:nth-child(2)", "end")
        self.assertNotIn("cleared", self.texts("#events")[0])

    def test_a_victim_that_shares_an_alert_is_found(self):
        self.start_quiet()
        shared = alert("h", 1, key=None, shared_by=[{"ip.dst": "10.1.0.0/16"}])
        self.assertIn("many keys in ip.dst 10.1.0.0/16", self.attacks(shared))
        for victim, count in ("10.1.2.3", "1"), ("10.2.2.3", "0"):
            found = f"`${{m.filterAttacks(data, '{victim}').length}}`"
            self.assertEqual(self.drawn("attacks", found, [shared]), count)

    def test_a_time_in_the_future_is_not_taken_for_now_without_a_word(self):
        self.start_quiet()
        later = self.status()["window"] + 10_000
        self.browser.execute_script(f"location.hash = 'view=history&from={later}&to={later + 9}'")
        self.see("#attacks", "That time has not come yet")

    def test_charts_keep_their_order_and_can_be_read_on_a_phone(self):
        self.start_quiet()
        phone = {"width": 380, "height": 800, "deviceScaleFactor": 1, "mobile": True}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
        self.add("query q { packets | reduce z = count(), a = sum(ip.len) }")
        self.click("#alerts a[href*='graph=q']")
        self.see("#graph h3", "a peak")
        self.assertEqual([text[0] for text in self.texts("#graph h3")], ["a", "z"])
        script = """return [document.querySelector("#graph text").getBoundingClientRect().height,
                            document.documentElement.scrollWidth]"""
        label_height, page_width = self.browser.execute_script(script)
        self.assertGreaterEqual(label_height, 9)
        self.assertLessEqual(page_width, phone["width"])

    def test_a_read_token_is_offered_no_change(self):
        scenario = QUIET_SCENARIO + '[queries]\ntext = "query q { packets | reduce n = count() }"'
        token = self.start_with_credentials(scenario, "#query=q")
        self.see("#trouble", "Enter the cluster")
        self.type("#token", token("read.token") + "\n")
        self.see("#detail", "version 1")
        self.assertNotIn("Remove", self.shown("#detail"))
        self.assertIn("Switches", self.shown("nav"))
        self.type("#token", token("write.token") + "\n")
        eventually(lambda: "Remove" in self.shown("#detail"))

    def shown(self, selector):
        script = "return document.querySelector(arguments[0]).innerText"
        return self.browser.execute_script(script, selector)

    def test_a_customer_is_offered_only_the_views_that_it_may_see(self):
        self.start_quiet()
        secret = self.succeed("token", "add", "acme", "--label", "customer=acme").strip()
        self.browser.execute_script("document.getElementById('token-form').hidden = false")
        self.type("#token", secret + "\n")
        eventually(lambda: self.shown("nav").split() == ["Live", "History"])
        self.browser.execute_script("location.hash = 'view=switches'")
        eventually(lambda: self.browser.current_url.endswith("#view=live"))
