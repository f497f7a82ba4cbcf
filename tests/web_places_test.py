"""The page for another user of a local cluster, over TLS, and on days of archived history."""

import os
import subprocess
import sys
import unittest

from captures_test import pcap
from local_cluster import eventually, needlepoint
from page import QUIET_SCENARIO
from web_on_call_test import OnCallTestCase

TOTAL = "query total { packets | reduce n = count() | filter n > 1 }"
DAY = 86_400 // 3
JANUARY_5 = 599_715_200  # 2027, at 10:40.

# It prints its port, and passes each connection on to the one that it is given.
RELAY = """
import asyncio, contextlib, sys

async def copy(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(65536):
            writer.write(data)

async def relay(reader, writer):
    answers, requests = await asyncio.open_connection("127.0.0.1", sys.argv[1])
    await asyncio.gather(copy(reader, requests), copy(answers, writer))

async def main():
    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()

asyncio.run(main())
"""


class PlacesTest(OnCallTestCase):
    def assert_shows_an_alert_and_its_past(self):
        self.see("#alerts", "total")
        self.see("#events", "start")
        self.follow("History")
        self.see("#attacks", "firing")
        self.click("#attacks a[href*=graph]")
        self.see("#graph h3", "n peak ")

    @unittest.skipUnless(os.geteuid() == 0, "only root can act as another user")
    def test_another_user_of_a_local_cluster_is_asked_for_a_token(self):
        self.start_quiet(f'[queries]\ntext = "{TOTAL}"')
        port = self.processes("planner")[0]["api"].split(":")[1]
        relay = subprocess.Popen(
            [sys.executable, "-c", RELAY, port], user="nobody", cwd="/", stdout=subprocess.PIPE
        )
        self.addCleanup(relay.communicate)
        self.addCleanup(relay.kill)
        self.browser.get(f"http://127.0.0.1:{int(relay.stdout.readline())}/")
        self.see("#trouble", "Enter the cluster's read or write token")
        self.assertNotIn("total", self.texts("#alerts")[0])
        self.type("#token", "wrong\n")
        self.see("#trouble", "not valid")
        self.type("#token", self.succeed("token", "add", "guest"))
        self.assert_shows_an_alert_and_its_past()

    def test_a_deployment_with_tls_shows_alerts_and_keeps_the_token_through_a_reload(self):
        token = self.start_with_credentials(QUIET_SCENARIO + f'[queries]\ntext = "{TOTAL}"', "")
        self.assertTrue(self.browser.current_url.startswith("https://"))
        self.see("#trouble", "Enter the")
        self.type("#token", token("read.token") + "\n")
        self.assert_shows_an_alert_and_its_past()
        self.browser.refresh()
        self.see("#graph h3", "n peak ")

    def test_the_attacks_of_several_days_come_from_the_archive(self):
        windows = []
        for day, packets in enumerate((5, 9, 7)):
            first = JANUARY_5 + day * DAY
            windows += [first] * packets + [first + 1, first + 2, first + 3]
        last = windows[-1]
        (self.folder / "traces").mkdir()
        (self.folder / "traces" / "edge.pcap").write_bytes(pcap(windows))
        settings = "planner.nodes = 1\nstream.nodes = 1\nstore = {nodes = 1, retention = '3s'}\n"
        self.succeed(
            *("up", "--traces", self.folder / "traces", "--speed", 3, "--threads", 1),
            *("--queries", self.write("q.npq", TOTAL), "--config", self.write("c.toml", settings)),
        )

        def oldest_in_store():
            error = needlepoint("collect", "--windows=1", "--dir", self.dir).stderr
            return int(error.split()[-1]) if "the oldest kept is" in error else 0

        eventually(lambda: oldest_in_store() > last)
        api = self.processes("planner")[0]["api"]
        self.browser.get(f"http://{api}/#view=history&from={JANUARY_5}&to={last}")
        self.see("#attack-count", "3 of 3")
        days = [f"2027-01-0{day} 10:40:00" for day in (7, 6, 5)]
        self.assertEqual(self.texts("#attacks td:first-child"), days)
        self.click("#attacks a[href*=graph]")
        self.see("#graph h3", "n peak 7")
        self.click("#graph .controls > a")  # It shows all the chosen time.
        self.see("#graph h3", "n peak 9")
        for day in days:
            self.see("#graph text", day.split()[0])
        self.pick_times("2027-01-06T00:00:00", "2027-01-06T23:00:00")
        self.see("#attack-count", "1 of 1")
        self.assertEqual(self.texts("#attacks td:first-child"), [days[1]])
