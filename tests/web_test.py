"""The web page in headless Chromium, against running clusters.

With NEEDLEPOINT_SCREENSHOTS set to a folder, the tests leave pictures there.
"""

import json
import re

from link import Link
from local_cluster import DEMO, eventually, fetch
from page import MARKUP, QUIET_SCENARIO, PageTestCase
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.support.select import Select


class LiveViewTest(PageTestCase):
    def test_the_demo_attacks_are_shown(self):
        self.start(DEMO)
        self.follow("syn_flood")
        self.see("#alerts", "198.51.100.7")
        self.see("#result", "198.51.100.7")
        self.see("#tiles", "of a budget of 2M")
        self.see("#load rect title", "tuples a second")
        # The victim hangs under the region that holds it.
        self.see(".tree > li > ul > li > ul > li", "198.51.100.7named")
        self.see("#events", "203.0.113.80")
        self.see("#events", "192.0.2.44")
        self.see("#events .badge", "end")

        self.follow("slow_connections")
        self.see("#detail h2", "slow_connections")
        # In one step, as a new event moves the rows.
        click_last = "[...document.querySelectorAll(arguments[0])].at(-1).click()"
        self.browser.execute_script(click_last, "#events a[href^='#query=syn_flood']")
        self.see("#detail", "Follow live")
        self.see("#result", "198.51.100.7")
        self.follow("‹ Earlier")
        self.see("#result", "No rows.")
        self.follow("Later ›")
        self.see("#result", "198.51.100.7")
        self.follow("Later ›")
        self.see("#result", "24,000")
        self.screenshot("web.png")

    def test_a_lost_switch_degrades_the_timeline_and_a_lost_planner_is_said(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#detail .badge", "exact")
        self.kill("switch", 1)
        self.see("#result", "switch_missingswitch-2")
        self.see("#tiles", "1 missing")
        Select(self.find("#query-show")).select_by_value("degraded")
        self.see("#queries", "total")
        ActionChains(self.browser).click(self.find("#queries .fill.degraded[d^=M]")).perform()
        self.see("#detail", "Follow live")
        self.see("#detail .controls .badge", "degraded")
        self.screenshot("degraded.png")

        self.follow("Switches")
        self.see("#sites", "switch-2 missing")
        self.assertEqual(len(self.texts("#stages tbody tr")), 16)
        self.see("#stages", "1 of 8")
        self.screenshot("switches.png")
        self.kill("planner", 0)
        self.see("#trouble", "does not answer")
        self.succeed("up")
        eventually(lambda: not self.find("#trouble").is_displayed())

    def test_a_firing_alert_shows_its_latest_count_and_history_outlasts_a_restart(self) -> None:
        self.start_quiet()
        text = "query total { packets | reduce bytes = sum(ip.len) }"
        self.succeed("query", "add", self.write("total.npq", text))
        self.see("#alerts", "total")
        seen: set[str] = set()

        def counts() -> int:
            seen.update(self.texts("#alerts td:last-child"))
            return len(seen)

        eventually(lambda: counts() > 4)
        self.kill("planner", 0)
        self.succeed("up")
        started = json.loads(fetch(self.processes("planner")[0]["api"], "/v1/status"))["planner"]
        self.see("#load", "when this planner started")

        def results_from_before() -> int:
            timeline = json.loads(fetch(self.processes("planner")[0]["api"], "/v1/timeline"))
            marks = [query["marks"].replace(".", "") for query in timeline["queries"]]
            results = max(map(len, marks), default=0)
            return results - (timeline["last_window"] - started["started_window"]) if results else 0

        eventually(lambda: results_from_before() > 4)  # They are read in the background.

    def test_an_old_window_is_not_shown_with_a_newer_source(self) -> None:
        self.start_quiet()
        self.add_query("total")
        self.see("#detail", "Source")
        self.follow("‹ Earlier")
        self.see("#detail", "Follow live")
        self.follow("Later ›")
        text = 'query total [team = "newer"] { packets | reduce bytes = sum(ip.len) }'
        self.succeed("query", "add", self.write("total.npq", text))
        self.see("#detail", "This result is of version 1")
        self.assertNotIn("newer", self.texts("#detail")[0])
        self.assertNotIn("sum(ip.len)", self.texts("#detail")[0])

    def test_rows_in_doubt_are_marked_however_many_entries_there_are(self) -> None:
        self.start_quiet()
        hosts = [{"keys": {"a": f"10.0.{i}.1"}, "reason": "refining"} for i in range(250)]
        wide = {"keys": {"a": "192.0.0.0/8"}, "reason": "throttled"}
        rows = [{"a": a, "n": n} for a, n in [("10.0.249.1", 3), ("192.0.2.1", 2), ("10.1.0.1", 1)]]
        result = {"window": 1, "version": 1, "start": "2027-01-05T10:40:00Z", "keys": ["a"]}
        result |= {"status": "degraded", "rows": rows, "affected": [*hosts, wide]}
        texts = self.show_result(result)
        self.assertEqual(texts[1:6:2], ["≥ 3", "≥ 2", "1"])
        self.assertIn("refining250 entries. The switches did not yet count", texts[6])
        self.assertEqual(texts[8], "a 192.0.0.0/8")

    def test_a_shown_rows_bounds_are_listed_however_many_entries_there_are(self):
        self.start_quiet()
        bounds = [{"n": [1, 7000 + i]} for i in range(250)]
        affected = [
            {"keys": {"a": f"10.0.{i}.1"}, "reason": "refining", "bounds": bounds[i]}
            for i in range(250)
        ]
        result = {"window": 1, "version": 1, "start": "2027-01-05T10:40:00Z", "keys": ["a"]}
        result |= {"status": "degraded", "rows": [{"a": "10.0.249.1", "n": 1}]}
        self.assertIn("n 1 to 7,249", self.show_result(result | {"affected": affected}))

    def test_alerts_show_lower_bounds_as_such(self):
        self.start_quiet()
        self.kill("switch", 1)
        self.add_query("total")
        self.see("#events", "n ≥ ")
        self.kill("stream", 0, 1)
        self.see("#alerts small", "n ≥ ")

    def test_an_alert_is_suspected_until_the_missing_switch_is_back(self):
        self.start_quiet()
        self.kill("switch", 1)
        text = """query busy {
            let all = packets | reduce n = count() by ip.proto | filter n > 100;
            let odd = packets | filter ip.ttl == 0 | reduce odd = count() by ip.proto;
            all | left join odd on ip.proto | filter n > 2 * odd and ip.proto == 6 }"""
        self.succeed("query", "add", self.write("busy.npq", text))
        self.see("#alerts .badge", "suspected")
        self.see("#alerts", "ip.proto 6")
        self.see("#events .badge", "start suspected")
        self.see("#tiles", "1 suspected")
        self.assertNotIn("≥", self.texts("#alerts")[0])
        self.screenshot("suspected.png")
        self.succeed("up")
        # The switch counts part of a window first, which may double the suspected value.
        events = r"update (update suspected )*start suspected$"
        eventually(lambda: re.search(events, " ".join(self.texts("#events .badge"))))
        eventually(lambda: "suspected" not in self.texts("#alerts")[0])
        self.see("#alerts", "ip.proto 6")

    def test_hidden_tabs_leave_the_browser_its_connections(self):
        self.start_quiet()
        address = self.browser.current_url
        self.browser.set_page_load_timeout(30)
        for _ in range(7):
            self.see("#tiles", "Tuples a second")
            self.browser.switch_to.new_window("tab")
            self.browser.get(address)
        self.add_query("total")
        self.see("#detail .badge", "exact")

    def test_events_go_on_after_their_connection_falls_silent(self):
        self.start_quiet()
        link = Link(self.processes("planner")[0]["api"])
        self.addCleanup(link.close)
        self.browser.get(f"http://{link.address}/")
        self.add_query("first")
        self.see("#events", "first")
        link.silence_event_streams()
        self.add_query("second")
        self.see("#alerts", "second")
        self.see("#events", "second")
        self.assertEqual(self.texts("#events td:nth-child(3)"), ["second", "first"])

    def test_a_removed_query_leaves_no_figures(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#detail .badge", "exact")
        eventually(lambda: "Tuples a second0of" not in self.texts("#tiles")[0])
        self.succeed("query", "rm", "total")
        with self.subTest("load"):
            self.see("#tiles", "Tuples a second0of")
        with self.subTest("results"):
            self.see("#tiles", "0 of the last 0")
        with self.subTest("switches"):
            self.see("#tiles", "Switches in serviceUnknown")

    def test_another_query_is_never_shown_under_this_ones_address(self):
        self.start_quiet()
        self.add_query("first")
        self.add_query("second")
        self.follow("first")
        self.see("#detail", "Remove")
        self.see("#queries", "second")
        self.kill("etcd", 0)
        self.follow("second")
        self.see("#detail h2", "second")
        self.assertEqual(self.texts("#detail [data-remove=first]"), [])

    def test_500_queries_can_be_filtered_sorted_and_paged(self):
        self.start_quiet("[queries]\ncount = 500\n")
        self.see("#query-count", "500 of 500")
        self.assertEqual(len(self.texts("#queries tbody tr")), 100)
        self.find("#query-more").click()
        self.assertEqual(len(self.texts("#queries tbody tr")), 200)

        self.type("#query-filter", "KIND=syn_flood alert")
        names = self.texts("#queries tbody a")
        self.assertTrue(names and all("syn_flood" in name for name in names), names)
        self.type("#query-filter", " ")
        Select(self.find("#query-order")).select_by_value("rows")
        eventually(lambda: self.texts("#queries tbody td:nth-child(4)")[0] != "0")
        rows = [int(text.replace(",", "")) for text in self.texts("#queries td:nth-child(4)")]
        self.assertEqual(rows, sorted(rows, reverse=True))
        self.screenshot("many.png")


class TroubleTest(PageTestCase):
    """The page, `status` and the metrics must agree."""

    def assert_all_say(self, *sentences: str) -> str:
        for sentence in sentences:
            self.see("#trouble", sentence)
        eventually(lambda: all(text in " ".join(self.status()["problems"]) for text in sentences))
        return fetch(self.processes("planner")[0]["api"], "/metrics")

    def test_dead_stream_nodes_are_named_and_nothing_looks_well(self) -> None:
        self.start_quiet()
        never = "query never { packets | reduce n = count() | filter n > 1_000_000_000 }"
        self.succeed("query", "add", self.write("never.npq", never))
        self.see("#alerts", "No alert is firing")
        self.see("#detail .badge", "exact")
        self.assertEqual(self.status()["problems"], [])
        self.kill("stream", 0, 1)
        metrics = self.assert_all_say(
            "Results have stopped", "repaired: stream 0 at", "stream 1 at"
        )
        self.assertRegex(metrics, r"needlepoint_results_stopped 1")
        self.assertRegex(metrics, r'needlepoint_node_up{role="stream",node="1",[^}]*} 0')
        self.see("#tiles", "Stopped")
        self.assertNotIn("No alert", self.texts("#alerts")[0])
        self.screenshot("stopped.png")
        self.succeed("up")
        eventually(lambda: not self.find("#trouble").is_displayed())
        eventually(lambda: not self.status()["problems"])

    def test_a_dead_member_of_the_store_is_told_from_one_without_a_quorum(self) -> None:
        scenario = QUIET_SCENARIO.replace("[store]\nnodes = 1", "[store]\nnodes = 3")
        self.start(self.write("scenario.toml", scenario))
        self.add_query("total")
        self.see("#alerts", "total")
        self.kill("etcd", 0, 2)
        metrics = self.assert_all_say(
            "the store has no quorum", "repaired: etcd 0 at", "waiting for a quorum: etcd 1 at"
        )
        self.assertRegex(metrics, r'needlepoint_node_up{role="etcd",node="0",[^}]*} 0')
        self.assertRegex(metrics, r'needlepoint_node_up{role="etcd",node="1",[^}]*} 1')
        self.assertRegex(metrics, r'needlepoint_node_serving{role="etcd",node="1",[^}]*} 0')
        self.screenshot("no-quorum.png")


class EditorTest(PageTestCase):
    def test_a_query_is_corrected_added_edited_and_removed(self):
        self.start_quiet()
        self.follow("Editor")
        self.see("#outcome", "syn_targets version 1")
        self.screenshot("editor.png")
        self.type("#source", "query wide {\n  packets | reduce n = count() by ip.dts }")
        self.see("#outcome", "did you mean `ip.dst`?")
        self.screenshot("error.png")
        self.browser.refresh()
        self.see("#outcome", "did you mean `ip.dst`?")
        self.find("#outcome button").click()
        caret = self.find("#source").get_property("selectionStart")
        self.assertEqual(self.find("#source").get_property("value")[caret:], "ip.dts }")

        text = (
            f'query wide [note = "{MARKUP}"] {{ packets | reduce n = count()'
            f' | map text = "{MARKUP}", big = 9007199254740993 }}'
        )
        self.type("#source", text)
        self.see("#outcome", "In the switches")
        self.assertNotIn("wide", self.succeed("query", "ls"))
        self.find("#add").click()
        self.follow("wide")
        self.see("#result", MARKUP)
        self.see("#result", "9007199254740993")
        self.see("#detail h2", MARKUP)
        self.see("#alerts", MARKUP)
        self.assertEqual(self.texts("main img"), [])

        self.follow("Edit")
        self.see("#outcome", "unchanged")
        self.assertIn(text, self.find("#source").get_property("value"))
        self.follow("Live")
        self.find("#detail button").click()
        self.browser.switch_to.alert.accept()
        self.see("#detail h2", "not running")
        self.assertNotIn("wide", self.succeed("query", "ls"))

    def test_neither_a_draft_nor_a_running_query_is_replaced_unasked(self):
        self.start_quiet()
        self.add_query("total")
        draft = "query total { packets | reduce bytes = sum(ip.len) }"
        self.follow("Editor")
        self.type("#source", draft)
        with self.subTest("draft"):
            self.follow("Live")
            self.follow("Edit")
            self.question().dismiss()
            self.assertEqual(self.find("#source").get_property("value"), draft)
        with self.subTest("query"):
            self.type("#source", draft)
            self.find("#add").click()
            self.question().dismiss()
            eventually(self.find("#add").is_enabled)
            self.assertIn("count()", self.succeed("query", "show", "total"))
            self.find("#add").click()
            self.question().accept()
            self.see("#outcome-title", "Submitted")
            self.assertIn("sum(ip.len)", self.succeed("query", "show", "total"))

    def replace_total(self, field):
        text = f"query total {{ packets | reduce most = max({field}) }}"
        self.succeed("query", "add", self.write("total.npq", text))

    def edit_total(self):
        self.start_quiet()
        self.add_query("total")
        self.follow("Edit")
        self.see("#outcome", "unchanged")
        self.type("#source", "query total { packets | reduce bytes = sum(ip.len) }")

    def test_a_version_that_came_during_the_editing_is_not_replaced_unasked(self):
        self.edit_total()
        self.replace_total("ip.ttl")
        self.browser.refresh()
        self.find("#add").click()
        self.assertIn("you began with version 1, and it is now at 2", self.question().text)
        self.replace_total("frame.len")
        self.question().accept()
        self.see("#outcome-title", "Refused")
        self.see("#outcome", "total is at version 3, not 2")
        self.assertIn("max(frame.len)", self.succeed("query", "show", "total"))

        self.find("#add").click()
        self.question().accept()
        self.see("#outcome", "admitted total version 4")
        self.see("#outcome-title", "Submitted")
        self.type("#source", "query total { packets | reduce own = count() }")
        self.find("#add").click()  # The version that this tab added needs no question.
        eventually(lambda: "own" in self.succeed("query", "show", "total"))

    def test_a_query_that_was_removed_during_the_editing_does_not_return_unasked(self):
        self.edit_total()
        self.succeed("query", "rm", "total")
        self.find("#add").click()
        self.assertIn("total has been removed", self.question().text)
        self.question().dismiss()
        eventually(self.find("#add").is_enabled)
        self.assertNotIn("total", self.succeed("query", "ls"))

    def test_only_the_version_on_show_is_removed(self):
        self.start_quiet()
        self.add_query("total")
        self.see("#detail", "Remove")
        self.find("#detail button").click()
        self.question()
        self.replace_total("ip.ttl")
        self.question().accept()
        self.assertIn("total is at version 2, not 1", self.question().text)
        self.question().accept()
        self.assert_runs("total")

    def test_a_change_whose_reply_is_lost_is_made_once_and_shown_as_made(self):
        self.start_quiet()
        self.follow("Editor")
        self.browser.execute_script("""
            const real = fetch;
            window.fetch = async (url, options) => {
              const response = await real(url, options);
              if (!url.endsWith("changes")) return response;
              window.fetch = real;
              throw new TypeError("lost");
            };""")
        self.find("#add").click()
        self.see("#outcome-title", "Submitted")
        self.see("#outcome", "admitted syn_targets version 1")


class TokenTest(PageTestCase):
    def test_reading_and_writing_need_their_tokens(self):
        token = self.start_with_credentials(QUIET_SCENARIO, "#view=editor")
        self.see("#trouble", "Enter the cluster's read or write token")
        self.type("#token", "wrong\n")
        self.see("#trouble", "not valid")
        self.type("#token", token("read.token") + "\n")
        self.see("#outcome", "In the switches")
        self.find("#add").click()
        self.see("#outcome", "needs the write token")
        self.type("#token", token("write.token") + "\n")
        self.find("#add").click()
        self.follow("syn_targets")
        self.see("#result", "syns")
        self.see("#alerts", "No alert is firing")


class RecordingViewTest(PageTestCase):
    def test_a_query_and_a_victim_are_answered_from_the_recording(self):
        self.start_quiet()
        self.add_query("total")
        window = json.loads(self.succeed("watch", "total", "--count=1"))["window"]
        self.follow("Recording")
        self.type("#recording-from", str(window))
        self.type("#recording-source", "query q { packets | reduce n = count() by switch }")
        self.find("#recording-ask").click()
        self.see("#recording-answers", "switch-2")
        self.type("#recording-victim", "0.0.0.0/0")
        self.find("#recording-inspect").click()
        self.see("#recording-answers h3", "Who sent it")
        self.see("#recording-answers", "tcp.dstport")
        self.type("#recording-source", "query q { packets | map payload }")
        self.find("#recording-ask").click()
        self.see("#recording-answers .alarm", "not recorded")
