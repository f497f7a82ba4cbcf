"""Webhooks, against receivers on loopback."""

import http.server
import json
import os
import ssl
import threading
import time
import unittest
from typing import Any
from unittest import mock

from local_cluster import DEMO, ClusterTestCase, eventually, needlepoint


class Pager(http.server.BaseHTTPRequestHandler):
    """Like many small servers, it ends an answer by closing, without TLS's goodbye.

    Like some, it sends an interim response that nobody asked for.
    """

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append((self.path, self.headers["Authorization"], event))
        self.send_response_only(100)
        self.end_headers()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"ok")

    def log_message(self, *_):
        pass


class SlowPager(Pager):
    def do_POST(self):
        time.sleep(1.5)
        super().do_POST()


class HttpsWebhookTest(ClusterTestCase):
    def authority(self, name):
        folder = self.folder / name
        self.assertEqual(needlepoint("certs", "--out", folder, "localhost").returncode, 0)
        return folder

    def receiver(self, credentials, address="127.0.0.1"):
        server = self.enterContext(http.server.ThreadingHTTPServer((address, 0), Pager))
        server.calls, server.names = [], []
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
        context.sni_callback = lambda _socket, name, _context: server.names.append(name)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return server

    def test_only_a_trusted_receiver_of_the_right_name_gets_events(self):
        trusted = self.authority("trusted")
        pager = self.receiver(trusted)
        misnamed = self.receiver(trusted, "127.0.0.2")
        untrusted = self.receiver(self.authority("untrusted"))
        urls = [
            f"https://noc:s%40fe@localhost:{pager.server_port}/page?team=1",
            f"https://127.0.0.2:{misnamed.server_port}/",
            f"https://localhost:{untrusted.server_port}/",
        ]
        config = self.write("config.toml", f"[alerts]\nwebhooks = {json.dumps(urls)}\n")
        with mock.patch.dict(os.environ, SSL_CERT_FILE=str(trusted / "ca.pem")):
            self.succeed("up", "--scenario", DEMO, "--config", config)
        self.add_query("first")
        self.add_query("second")

        def started():
            events = [event for _, _, event in pager.calls if event["event"] == "start"]
            return [event["query"] for event in events if event["query"] in ("first", "second")]

        eventually(lambda: min(map(len, (started(), misnamed.names, untrusted.names))) > 1)
        self.assertEqual(sorted(started()), ["first", "second"])
        self.assertEqual(pager.calls[0][:2], ("/page?team=1", "Basic bm9jOnNAZmU="))
        self.assertEqual((set(pager.names), set(misnamed.names)), ({"localhost"}, {None}))
        self.assertEqual(misnamed.calls + untrusted.calls, [])
        # The URLs in it are secrets.
        self.assertEqual((self.dir / "cluster.toml").stat().st_mode & 0o077, 0)


class ReplayTest(ClusterTestCase):
    def replay(self, windows: int, pager=Pager) -> list[tuple[str, str, Any]]:
        """The posts of a query whose only alert starts in the first window."""
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), pager))
        calls: list[tuple[str, str, Any]] = []
        vars(server)["calls"] = calls
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        url = f"http://token@127.0.0.1:{server.server_port}/"
        alerts = f'[alerts]\nwebhooks = ["{url}one"]\nbatch_webhooks = ["{url}many"]\n'
        self.succeed(
            *("run", "--scenario", DEMO, "--windows", windows),
            *("--queries", self.write("q.npq", "query any { packets | reduce n = count() }")),
            *("--config", self.write("config.toml", alerts)),
        )
        return calls

    def test_a_short_replay_posts_every_event_before_it_ends(self) -> None:
        calls = self.replay(1)
        single = [event for path, _, event in calls if path == "/one"]
        batched = [event for path, _, events in calls if path == "/many" for event in events]
        self.assertIn(("any", "start"), [(event["query"], event["event"]) for event in single])
        self.assertCountEqual(single, batched)
        self.assertEqual({login for _, login, _ in calls}, {"Basic dG9rZW46"})  # "token:"

    def test_a_replay_waits_for_a_slow_receiver(self) -> None:
        self.assertEqual({path for path, _, _ in self.replay(1, SlowPager)}, {"/one", "/many"})


if __name__ == "__main__":
    unittest.main()
