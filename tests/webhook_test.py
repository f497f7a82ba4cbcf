"""Webhooks, against receivers on loopback."""

import collections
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

ONE_ALERT = """
network = {switches = 1, packets_per_second = 100}
stream.nodes = 1
planner.nodes = 1
queries.text = "query any { packets | reduce n = count() }"
"""
Post = collections.namedtuple("Post", "path headers event time")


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


class ScriptedPager(Pager):
    """Its server's `answer` gives the status and the headers for a path."""

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append(Post(self.path, self.headers, event["id"], time.monotonic()))
        status, headers = self.server.answer(self.path)
        self.send_response(status)
        for name, value in {**headers, "Content-Length": 0}.items():
            self.send_header(name, value)
        self.end_headers()


def scripted_receiver(test, answer, address="127.0.0.1"):
    server = test.enterContext(http.server.ThreadingHTTPServer((address, 0), ScriptedPager))
    server.calls, server.answer = [], answer
    server.origin = f"http://{address}:{server.server_port}"
    threading.Thread(target=server.serve_forever, daemon=True).start()
    test.addCleanup(server.shutdown)
    return server


def post_one_alert(test, *urls):
    """Raises one alert, and ends once every URL has taken it."""
    test.succeed(
        *("run", "--scenario", test.write("s.toml", ONE_ALERT), "--windows", 1),
        *("--config", test.write("c.toml", f"alerts.webhooks = {json.dumps(urls)}")),
    )


class ConventionsTest(ClusterTestCase):
    def test_a_post_has_the_usual_headers_and_waits_as_it_is_asked_to(self):
        answers = [(200, {}), (429, {"Retry-After": 2})]
        pager = scripted_receiver(self, lambda _: answers.pop())
        post_one_alert(self, pager.origin)
        first, second = pager.calls
        self.assertRegex(first.headers["User-Agent"] or "", r"^Needlepoint/\d")
        self.assertEqual(first.headers.get_all("Host"), [f"127.0.0.1:{pager.server_port}"])
        self.assertEqual(first.headers["Accept"], "*/*")
        self.assertEqual(first.headers["Content-Type"], "application/json")
        self.assertGreaterEqual(second.time - first.time, 2)

    def test_a_redirect_that_keeps_the_post_is_followed_with_the_login(self):
        moves = {"/old": (308, {"Location": "/new"}), "/new": (307, {"location": "new/"})}
        pager = scripted_receiver(self, lambda path: moves.get(path, (204, {})))
        post_one_alert(self, pager.origin.replace("//", "//a:b@") + "/old")
        self.assertEqual([call.path for call in pager.calls], ["/old", "/new", "/new/"])
        sent = {(call.event, call.headers["Authorization"]) for call in pager.calls}
        self.assertEqual(sent, {(pager.calls[0].event, "Basic YTpi")})

    def test_other_redirects_are_errors_that_lose_no_event(self):
        strangers = [
            scripted_receiver(self, lambda _: (200, {}), ip) for ip in ("127.0.0.1", "127.0.0.2")
        ]
        moves = {
            "/found": [(302, {"Location": "/login"})],
            "/port": [(307, {"Location": strangers[0].origin + "/secret"})],
            "/host": [(308, {"Location": strangers[1].origin})],
            "/loop": [(307, {"Location": "/loop"})] * 6,
        }
        pager = scripted_receiver(
            self, lambda path: moves[path].pop() if moves.get(path) else (200, {})
        )
        post_one_alert(self, *(pager.origin + path for path in moves))
        posts = collections.Counter(call.path for call in pager.calls)
        self.assertEqual(posts, {"/found": 2, "/port": 2, "/host": 2, "/loop": 7})
        self.assertEqual([stranger.calls for stranger in strangers], [[], []])
        log = "".join(path.read_text() for path in self.dir.glob("logs/planner-*.log"))
        self.assertIn(f"307, a redirect to {strangers[0].origin} that is not safe", log)
        self.assertIn("too many redirects", log)
        self.assertNotIn("secret", log)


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

    def test_a_redirect_to_https_on_the_same_host_is_followed(self):
        trusted = self.authority("trusted")
        pager = self.receiver(trusted)
        secure = f"https://localhost:{pager.server_port}/page"
        plain = scripted_receiver(self, lambda _: (308, {"Location": secure}))
        with mock.patch.dict(os.environ, SSL_CERT_FILE=str(trusted / "ca.pem")):
            post_one_alert(self, f"http://a:b@localhost:{plain.server_port}/")
        self.assertEqual([call[:2] for call in pager.calls], [("/page", "Basic YTpi")])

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
