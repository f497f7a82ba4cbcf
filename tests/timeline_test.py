"""Where a window's time went, on real processes: the command, the file, metrics and page."""

import json
import os
import re
import signal
import subprocess

from local_cluster import ClusterTestCase, command, eventually, fetch, needlepoint
from page import PageTestCase

DELAY_MS = 1_200
SCENARIO = f"""
[network]
switches = 4
packets_per_second = 2_000
[planner]
nodes = 1
[store]
nodes = 1
[stream]
nodes = 2
[slow_switches]
share = 0.25
seconds = 3_000
delay_seconds = {DELAY_MS / 1_000}
[[query]]
kind = "new_tcp_connections"
"""


def slow_switch(window):
    """The name of the switch that sealed late and is blamed for it, if there is one."""
    last = window["switches"][0]
    is_blamed = f"Switch {last['name']} was last" in window["verdict"]
    return is_blamed and (last["sealed_ms"] or 0) >= DELAY_MS and last["name"]


class CommandTest(ClusterTestCase):
    def timeline(self, *arguments):
        done = needlepoint("timeline", *arguments, "--json", "--dir", self.dir)
        return json.loads(done.stdout) if done.returncode == 0 else None

    def test_a_slow_switch_and_then_a_dead_one_are_named(self):
        self.succeed("up", "--scenario", self.write("scenario.toml", SCENARIO), "--threads", 1)
        follow = command("timeline", "--follow", "--json", "--dir", self.dir)
        follower = self.enterContext(subprocess.Popen(follow, stdout=subprocess.PIPE))
        self.addCleanup(follower.kill)

        window = eventually(lambda: (one := self.timeline()) and slow_switch(one) and one)
        number, slow = window["window"], slow_switch(window)
        self.assertEqual(window["typical"]["cause"], "switches")
        for result in window["results"]:
            self.assertEqual(result["last_switch"], slow)
            self.assertAlmostEqual(
                sum(result["waits_ms"].values()), result["committed_ms"], delta=0.1
            )
        self.assertRegex(self.succeed("timeline", number), rf"SWITCH .*\n{slow} +[1-9],\d\d\d ")
        self.assertRegex(self.succeed("timeline", "--last", 9), rf"(?m)^{number} .*{slow} was last")
        self.assertEqual(len(self.timeline(number, "--top", 1)["switches"]), 1)
        metrics = fetch(self.processes("planner")[0]["api"], "/metrics")
        for series in "switch_seal_seconds", "switch_held_seconds_total":
            self.assertGreater(
                float(re.search(rf'{series}{{switch="{slow}"}} (\S+)', metrics)[1]), 0.5
            )
        for bad, why in ((number - 1_000, "it has those from"), ("soon", "soon")):
            refused = needlepoint("timeline", bad, "--dir", self.dir)
            self.assertEqual(refused.returncode, 2)
            self.assertIn(why, refused.stderr)

        eventually(lambda: all(one["cpu_ms"] for one in self.timeline()["switches"]))
        dead = next(one for one in self.processes("switch") if one["id"] != slow)
        os.kill(dead["pid"], signal.SIGKILL)
        eventually(lambda: f"No seal was reported by {dead['id']}." in self.timeline()["verdict"])
        followed = [json.loads(follower.stdout.readline())["window"] for _ in range(3)]
        self.assertEqual(followed, list(range(followed[0], followed[0] + 3)))

    def test_a_run_writes_each_of_its_windows(self):
        scenario = self.write("scenario.toml", SCENARIO)
        out, file = self.folder / "results.jsonl", self.folder / "timeline.jsonl"
        for speed in 0, 1:
            options = ["--speed", speed, "--windows", 3, "--out", out, "--timeline", file]
            needlepoint("run", "--scenario", scenario, *options).check_returncode()
            results = [json.loads(line) for line in out.read_text().splitlines()]
            windows = [json.loads(line) for line in file.read_text().splitlines()]
            self.assertCountEqual(
                [(one["window"], result["query"]) for one in windows for result in one["results"]],
                [(result["window"], result["query"]) for result in results],
            )
            self.assertEqual(windows[-1]["phases"]["sealed"]["count"], 4 * speed)
            self.assertRegex(windows[-1]["verdict"], "Switch .* was last")


class PageTest(PageTestCase):
    def test_it_names_the_slow_switch_and_keeps_a_chosen_window(self):
        self.start(self.write("scenario.toml", SCENARIO))
        self.follow("Timeline")
        self.see("#times-verdict", "was last")
        self.see("#times-waits", "The rest of each round's answers")
        link = self.browser.execute_script(
            "return document.querySelector('#times-typical a').getAttribute('href')"
        )
        self.browser.execute_script("location.hash = arguments[0]", link)
        self.see("#times-verdict", "Follow the latest")
        self.see("#times-verdict", f"Window {link.rpartition('=')[2]}")
        self.assertEqual(len(self.texts("#times-switches tbody tr")), 4)
        self.screenshot("timeline.png")
        self.browser.execute_script("location.hash = 'view=timeline&window=1'")
        self.see("#times-verdict", "no timeline of that window")
