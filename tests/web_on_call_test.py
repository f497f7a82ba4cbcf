"""What someone on call needs of the page: the right things in sight, and yesterday's attack."""

import json
import re

from local_cluster import DEMO, eventually, fetch, needlepoint
from page import MARKUP, QUIET_SCENARIO, PageTestCase

BY_PROTOCOL = "packets | reduce n = count() by ip.proto"
NOISY = "packets | reduce n = count() by ip.dst"


class OnCallTestCase(PageTestCase):
    def add(self, text):
        self.succeed("query", "add", self.write("added.npq", text))

    def click(self, selector):
        """Finds and clicks in one step, as rows move when the page is refreshed."""
        script = "const e = document.querySelector(arguments[0]); e?.click(); return Boolean(e)"
        eventually(lambda: self.browser.execute_script(script, selector))

    def is_in_sight(self, selector):
        script = """const box = document.querySelector(arguments[0]).getBoundingClientRect();
                    return box.top >= 0 && box.bottom <= innerHeight"""
        return self.browser.execute_script(script, selector)

    def pick_times(self, first, last):
        for field, time in (("#time-from", first), ("#time-to", last)):
            script = """arguments[0].value = arguments[1];
                        arguments[0].dispatchEvent(new Event("input", { bubbles: true }))"""
            self.browser.execute_script(script, self.find(field), time.removesuffix("Z"))
        self.click("#time-show")


class LiveTest(OnCallTestCase):
    def test_an_end_gives_its_reason(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#events", "start")
        self.succeed("query", "rm", "total")
        self.see("#events", "query_removed")

    def test_the_budget_leaves_out_a_dead_node(self):
        self.start_quiet()
        self.see("#tiles", "of a budget of 2M")
        self.kill("stream", 1)
        self.see("#tiles", "of a budget of 1M, with 1 node out")
        self.see("#load", "budget now 1M")

    def test_a_noisy_query_buries_no_other(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#events", "total")
        self.add(f"query noisy {{ {NOISY} }}")
        eventually(lambda: re.search(r"and [\d,]{3,} more", self.texts("#events")[0]))
        self.assertIn("total", self.texts("#events td:nth-child(3)")[:11])
        self.see("#alerts", " more")
        self.assertCountEqual(self.texts("#alerts td:nth-child(2)"), ["noisy", "total"])

    def test_a_top_is_sorted_by_its_own_column(self):
        self.start_quiet()
        top = f"{BY_PROTOCOL} | map ip.proto, n, rare = 1_000_000 - n | top 3 by rare"
        self.add(f"query plain {{ {top} }} query renamed {{ {top} | map ip.proto, n, few = rare }}")

        def several_values():
            texts = self.texts("#result td.number:last-child")
            return len(set(texts)) > 1 and [int(re.sub(r"\D", "", text)) for text in texts]

        for query, column in (("plain", "rare"), ("renamed", "few")):
            self.click(f"#queries a[href$={query}]")
            self.see("#result th", column)
            values = eventually(several_values)
            self.assertEqual(values, sorted(values, reverse=True))


class HistoryTest(OnCallTestCase):
    def past(self, path):
        api = self.processes("planner")[0]["api"]
        return json.loads(fetch(api, f"/v1/history/{path}&from=1h"))["items"]

    def test_an_attack_is_found_after_its_end_and_its_querys(self):
        self.browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Tokyo"})
        self.start(DEMO)
        (end,) = eventually(
            lambda: [one for one in self.past("events?query=syn_flood") if one["event"] == "end"]
        )
        results = self.past("results?query=syn_flood")
        self.succeed("query", "rm", "syn_flood")
        self.follow("History")
        self.type("#attack-filter", "198.51.100.0/24 cleared")
        self.see("#attacks", "syn_flood")
        self.assertEqual(set(self.texts("#attacks code")), {"ip.dst 198.51.100.7"})
        self.find("#attack-filter").send_keys(" SYN")
        self.see("#attack-count", "1 of ")
        began, lasted, query, key, peak, reason = self.texts("#attacks td")
        self.assertEqual(began, end["since"][:-1].replace("T", " "))
        self.assertEqual(lasted, f"{end['duration_seconds']} s")
        self.assertEqual((query, reason), ("syn_flood", "cleared"))
        self.assertIn("198.51.100.7", key)
        self.assertIn(f"{end['peak']['syns']:,}", peak)

        self.click("#attacks a[href*=graph]")
        self.see("#graph h3", f"syns peak {end['peak']['syns']:,}")
        self.browser.refresh()
        self.see("#graph title", "syns 24,000")
        self.see("#graph title", "not a row")
        self.see("#attack-count", "1 of ")
        self.screenshot("history.png")

        self.pick_times(results[0]["start"], results[0]["start"])
        self.see("#attacks", "No alert fired in this time")
        self.pick_times(end["start"], end["since"])
        self.assertIn("before the start", self.find("#time-to").get_property("validationMessage"))
        # The alert has no event in its last window.
        (last,) = (one for one in results if one["window"] == end["last_window"])
        self.pick_times(last["start"], last["start"])
        self.see("#attacks", "198.51.100.7")
        self.see("#graph h3", f"syns peak {last['rows'][0]['syns']:,}")
        self.find("#graph .chart-frame:last-of-type .value").click()
        self.see("#detail", f"window {last['window']} ")
        self.see("#result", "198.51.100.7")

    def test_groups_and_keys_of_text_have_graphs(self):
        self.start_quiet()
        text = f"{MARKUP}, t=\\\\ &#"
        self.add(f"""
            query named [note = "{MARKUP}"] {{
              packets | map t = "{text}", ip.proto | reduce n = count() by t, ip.proto }}
            query grouped [group_alerts_by = "ip.dst/1"] {{ {NOISY} | filter n > 3 }}""")
        self.see("#alerts", "grouped")
        self.click("#alerts a[href*='graph=named']")
        self.see("#graph h2", MARKUP)
        self.see("#graph h3", "n peak ")
        self.type("#attack-filter", "note=<img firing")
        self.assertEqual(set(self.texts("#attacks td:nth-child(3)")), {"named"})
        self.assertEqual(self.texts("main img"), [])
        self.follow("Live")
        self.click("#alerts a[href*='graph=grouped']")
        self.see("#graph h2", "/1the sums")
        self.see("#graph h3", "n peak ")

    def test_a_graph_has_the_long_window_around_its_times(self):
        self.start_quiet()
        self.add("query long every 4s { packets | reduce n = count() }")
        last = json.loads(self.succeed("watch", "long", "--count=1", "--json"))["window"]
        place = f"view=history&graph=long&from={last - 2}&to={last - 1}"
        self.browser.execute_script("location.hash = arguments[0]", place)
        self.see("#graph h3", "n peak ")

    def answer_history_with(self, pages, place):
        """Each request gets the next of its kind's pages, and fails once there is none."""
        script = """
            const [pages, place] = arguments;
            window.real ??= fetch;
            window.fetch = async (url, options) => {
              const kind = /history\\/(\\w+)/.exec(url)?.[1];
              if (!kind) return real(url, options);
              const page = pages[kind]?.shift();
              if (!page) return Response.json({ error: "no more" }, { status: 503 });
              return Response.json({ next: null, kept_from: null, lost: [], items: [], ...page });
            };
            location.hash = place;"""
        self.browser.execute_script(script, pages, f"view=history&{place}")

    def test_a_graph_claims_no_more_than_its_results(self):
        def result(window, rows, doubts):
            return {
                "window": window,
                "keys": ["a"],
                "rows": [{"a": a, "n": n} for a, n in rows.items()],
                "affected": [{"keys": {"a": a}, "bounds": {"n": n}} for a, n in doubts.items()],
            }

        def assert_graph(place, *wanted):
            pages = [{"items": results[:2], "next": "more"}, {"items": results[2:]}]
            self.answer_history_with({"results": pages}, f"graph=q&from=0&{place}")
            self.see("#graph title", wanted[-1])
            self.assertEqual([t.split(": ")[1] for t in self.texts("#graph title")], list(wanted))
            self.screenshot(f"bounds-{len(place)}.png")
            self.follow("Live")
            eventually(lambda: not self.texts("#graph title"))

        results = [
            result(0, {"10.0.0.1": 50, "10.0.0.2": 5, "10.0.1.1": 7}, {"10.0.1.1": [7, 9]}),
            result(1, {}, {}),
            result(2, {"10.0.0.1": 40}, {"10.0.0.1": [40, 70]}),
            result(4, {}, {"10.0.0.0/8": [0, 30]}),
            result(5, {"10.0.0.1": 20}, {"10.0.0.1": [20, None]}),
        ]
        self.start_quiet()
        maybe = "may be a row, with n"
        place = "to=9&key.a=10.0.0.1"
        assert_graph(
            place, "n 50", "not a row", "n 40 to 70", f"{maybe} 30 or less", "n 20 or more"
        )
        place = "to=9&key.a=10.0.0.0/24&group"
        assert_graph(place, "n 55", "not a row", "n 40 or more", f"{maybe} unknown", "n 20 or more")
        assert_graph("to=899&key.a=10.0.0.1", "n 50 to 70", "n 20 or more")

    def test_history_that_is_lost_or_unread_does_not_look_calm(self):
        self.start_quiet()
        lost = [{"from": "2027-01-05T10:00:00Z", "until": "2027-01-05T11:00:00Z"}]
        for place, pages, words in (
            ("last=60", [{"lost": lost}], "until 2027-01-05 11:00:00 is lost"),
            ("last=61", [{"next": "more"}], "could not all be read: no more"),
        ):
            self.answer_history_with({"events": pages}, place)
            self.see("#attacks", words)
            eventually(lambda: "Reading" not in self.texts("#attacks")[0])
            self.assertNotIn("No alert", self.texts("#attacks")[0])

    def test_500_queries_with_credentials(self):
        token = self.start_with_credentials(QUIET_SCENARIO + "[queries]\ncount = 500\n", "")
        self.see("#trouble", "Enter the")
        self.type("#token", token("write.token") + "\n")
        self.see("#query-count", "500 of 500")
        self.follow("Editor")
        calm = f'query zz_calm [team = "a"] {{ {BY_PROTOCOL} }}'
        self.type("#source", f"query zz_noisy {{ {NOISY} }} {calm}")
        self.find("#add").click()
        self.see("#outcome-title", "Submitted")
        self.type("#token", token("read.token") + "\n")
        self.follow("Live")
        self.see("#events", "zz_calm")
        self.see("#events", "zz_noisy")
        self.screenshot("noisy.png")

        self.browser.set_window_size(900, 700)
        for _ in ("a new URL", "the same URL"):
            self.browser.execute_script("scrollTo(0, 0)")
            eventually(lambda: not self.is_in_sight("#detail h2"))
            self.click("#queries tr:nth-child(90) a")
            (name,) = self.texts("#queries tr:nth-child(90) a")
            self.see(f"#detail [data-remove={name}]", "Remove")
            eventually(lambda: self.is_in_sight("#detail h2"))
        self.browser.set_window_size(1440, 1080)

        self.follow("History")
        self.type("#attack-filter", "zz_")
        self.see("#attacks", "zz_calm")
        self.assertEqual(self.texts("#attacks td:nth-child(3)").count("zz_noisy"), 3)
        self.click("#attacks a[href*='graph=zz_calm']")
        self.see("#graph h3", "n peak ")
        self.screenshot("attacks.png")
        self.click("#attacks a[href*='view=history'][href*='query=zz_noisy']")
        eventually(lambda: self.texts("#attacks td:nth-child(3)").count("zz_noisy") > 4)
        self.assertNotIn("zz_calm", self.texts("#attacks")[0])

        file = self.folder / "site" / "cluster.toml"
        limited = needlepoint("token", "add", "a", "--label", "team=a", "--cluster", file)
        self.type("#token", limited.stdout.strip() + "\n")
        self.see("#attacks", "No alert fired")
        self.follow("Live")
        self.see("#query-count", "1 of 1")
        eventually(lambda: set(self.texts("#events td:nth-child(3)")) == {"zz_calm"})
        self.click("#result a[href*='graph=zz_calm']")
        self.see("#graph h3", "n peak ")
