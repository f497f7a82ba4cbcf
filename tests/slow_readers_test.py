"""A reader that keeps reading gets every result, however long it takes."""

import http.client
import json
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from captures_test import pcap
from local_cluster import ClusterTestCase, command
from schedule import needs

ROWS = 4000


def wide_query(texts):
    """Each row has that many kilobytes."""
    numbers = ", ".join(map(str, range(ROWS)))
    columns = "".join(f', text{i} = {{"{"x" * 1000}"}}' for i in range(texts))
    return f"""query wide {{
      let seen = packets | reduce n = count() by k = ip.len;
      rows(k = {{{numbers}}}{columns}) | left join seen on k
    }}"""


@needs(seconds=120)
class SlowReadersTest(ClusterTestCase):
    def inputs(self, windows, query):
        traces = self.folder / "traces"
        traces.mkdir()
        (traces / "edge.pcap").write_bytes(pcap(windows))
        return ["--traces", traces, "--queries", self.write("q.npq", query)]

    def test_a_paced_replay_waits_over_a_minute_for_its_output(self):
        windows = range(10, 22)
        paced = command("run", "--speed", 3, *self.inputs(windows, wide_query(1)))
        read = []
        with subprocess.Popen(paced, stdout=subprocess.PIPE) as run:
            for line in run.stdout:
                read.append(json.loads(line)["window"])
                time.sleep(10)
        self.assertEqual(read, list(windows))
        self.assertEqual(run.returncode, 0)

    def test_a_large_result_may_take_over_half_a_minute(self):
        self.succeed("up", *self.inputs([10], wide_query(3)))
        self.succeed("watch", "--from", 10, "--count", 1)
        self.succeed("query", "rm", "wide")
        api = self.processes("planner")[0]["api"]

        def rows_read_slowly(path):
            connection = http.client.HTTPConnection(api)
            self.addCleanup(connection.close)
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 100_000)
            connection.request("GET", path)
            response = connection.getresponse()
            text = b""
            for _ in range(35):
                text += response.read(20_000)
                time.sleep(1)
            text += response.readline()
            return len(json.loads(text[text.index(b"{") :])["rows"])

        paths = ["/v1/results?from=10", "/v1/queries/wide/result?window=10"]
        with ThreadPoolExecutor() as pool:
            self.assertEqual(list(pool.map(rows_read_slowly, paths)), [ROWS, ROWS])
