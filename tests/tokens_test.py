"""Named tokens and the log of changes, through the commands and the API."""

import json
import os
import pty
import select
import subprocess
import urllib.error
import urllib.request

from local_cluster import PATIENCE_SECONDS, ClusterTestCase, command, eventually, fetch, needlepoint

SCENARIO = """
network = {switches = 1, packets_per_second = 300}
stream.nodes = 1
store.nodes = 1
planner.nodes = 2
queries.text = '''
  template seen(nets) { packets | filter ip.dst in nets | reduce n = count() by ip.dst }
  query acme_all [customer = "acme"] = seen(0.0.0.0/0);
  query zeta_all [customer = "zeta", note = "\\"customer\\":\\"acme\\""] = seen(0.0.0.0/0);
  query zeta_net [customer = "zeta"] = seen(240.9.8.0/24);
'''
"""


class TokensTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.succeed("up", "--scenario", self.write("s.toml", SCENARIO), "--speed", 3)
        self.apis = [planner["api"] for planner in self.processes("planner")]

    def add_token(self, name, *rights):
        """Gives the options that use it."""
        self.secret = self.succeed("token", "add", name, *rights).strip()
        eventually(lambda: all(self.get("/v1/status", api)[0] == 200 for api in self.apis))
        return "--token-file", self.write(name, self.secret)

    def get(self, path, api=None):
        """Of a stream, it reads 30 lines."""
        headers = {"Authorization": f"Bearer {self.secret}"}
        request = urllib.request.Request(f"http://{api or self.apis[0]}{path}", headers=headers)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(request, timeout=PATIENCE_SECONDS) as reply:
                if reply.headers["Content-Type"] != "text/event-stream":
                    return reply.status, reply.read().decode()
                return reply.status, "".join(reply.readline().decode() for _ in range(30))
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def test_a_late_revocation_spares_the_token_that_took_the_name(self):
        old = json.loads(self.succeed("token", "add", "noc", "--json"))
        self.succeed("token", "revoke", "noc")
        self.add_token("noc")
        with self.assertRaises(urllib.error.HTTPError) as late:
            fetch(self.apis[0], "/v1/tokens/noc/revoke", {"id": old.get("id")})
        self.assertEqual(late.exception.code, 409)
        self.assertEqual(self.get("/v1/status")[0], 200)

    def test_revoking_an_unused_name_posts_nothing_that_could_come_late(self):
        self.assert_refused("`needlepoint token ls`", "token", "revoke", "nobody")

    def test_a_querys_text_does_not_drive_the_terminal(self):
        text = "query sly { packets # \x1b[8m\n | reduce n = count() }"
        self.succeed("query", "add", self.write("sly.npq", text))
        ours, terminal = pty.openpty()
        subprocess.run(
            command("query", "show", "sly", "--dir", self.dir), stdout=terminal, check=True
        )
        self.assertIn(b"# \\x1b[8m\r\n", os.read(ours, 4096))
        self.assertIn(text, self.succeed("query", "show", "sly"))

    def at_terminal(self, typed, *arguments, while_asked=None):
        ours, terminal = pty.openpty()
        shown = b""

        def has_shown(words):
            nonlocal shown
            while select.select([ours], [], [], 0)[0]:
                shown += os.read(ours, 4096)
            return words in shown

        streams = dict.fromkeys(("stdin", "stdout", "stderr"), terminal)
        process = subprocess.Popen(command(*arguments, "--dir", self.dir), **streams)
        self.addCleanup(process.kill)
        if while_asked:
            eventually(lambda: has_shown(b"[y/N]"))
            while_asked()
        os.write(ours, typed)
        process.wait(PATIENCE_SECONDS)
        os.write(terminal, b"<end>")
        eventually(lambda: has_shown(b"<end>"))
        return process.returncode, shown.decode()

    def test_a_prune_removes_only_what_the_person_was_asked_about(self):
        noc = self.add_token("noc", "--write")

        def add(name, n):
            file = self.write("noc.npq", f"query {name} = syn_flood(n = {n});")
            self.succeed("query", "add", file, *noc)

        add("b", 111)
        prune = "query", "apply", self.write("a.npq", "query a = syn_flood(n = 5);"), "--prune"
        for name in "b", "c":
            status, _ = self.at_terminal(b"y\n", *prune, while_asked=lambda n=name: add(n, 222))
            self.assertEqual(status, 3)
            self.assertNotIn("removed", self.succeed("changes"))
        status, shown = self.at_terminal(b"y\n", *prune)
        self.assertEqual(status, 0)
        self.assertIn("c: removed", shown)

    def test_an_edit_by_another_is_overwritten_only_with_consent(self):
        def edit(n):
            return "query", "add", self.write(f"{n}.npq", f"query q = syn_flood(n = {n});")

        noc = self.add_token("noc", "--write")
        self.succeed(*edit(111), *noc)
        status, shown = self.at_terminal(b"\n", *edit(222))
        self.assertEqual(status, 3)
        self.assertIn("q: noc wrote version 1", shown)
        other = self.write("other.npq", "query other = syn_flood(n = 5);")
        self.assertEqual(self.at_terminal(b"n\n", "query", "apply", other, "--prune")[0], 3)
        self.assertIn("111", self.succeed("query", "show", "q"))
        self.assertEqual(self.at_terminal(b"y\n", *edit(222))[0], 0)
        self.assertEqual(
            self.at_terminal(b"n\n", *edit(333))[0], 0
        )  # It asks nothing of one's own.
        for options in (), ("--dry-run",):
            self.assert_refused("(owner) wrote version 3", *edit(444), *noc, *options)
        by_program = needlepoint(*edit(444), *noc, "--overwrite", "--json", "--dir", self.dir)
        self.assertEqual(by_program.returncode, 0)
        self.assertIn("overwrites version 3", by_program.stderr)
        self.assertEqual(
            [one["version"] for one in json.loads(by_program.stdout)["overwritten"]], [3]
        )
        self.assertNotIn("overwritten", self.succeed(*edit(555), "--replaces", "q=4", "--json"))

    def assert_refused(self, words, *arguments):
        done = needlepoint(*arguments, "--dir", self.dir)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(words, done.stderr)

    def source(self, name, labels='[customer = "acme"]', step="count()"):
        return self.write("q.npq", f"query {name} {labels} {{ packets | reduce n = {step} }}")

    def test_a_limited_reader_finds_no_trace_of_other_queries_on_any_route(self):
        acme = self.add_token("acme", "--label", "customer=acme")
        for name in "acme_all", "zeta_all":
            self.succeed("watch", name, "--events", "--from=oldest", "--count=1")
            eventually(lambda n=name: f'rows{{query="{n}"' in fetch(self.apis[0], "/metrics"))
        asked = {
            "/v1/results": ["from=oldest", "from=oldest&query={name}"],
            "/v1/events": ["from=oldest", "from=oldest&query={name}"],
            "/v1/history/results": ["from=1h&query={name}"],
            "/v1/history/events": ["from=1h", "from=1h&query={name}"],
            "/v1/queries/{name}/why": ["key=192.0.2.1"],
        }
        routes = json.loads(self.get("/openapi.json")[1])["paths"]
        shown = set()
        for route in (route for route, methods in routes.items() if "get" in methods):
            for name in "acme_all", "zeta_all", "zeta_al":
                parts = {"name": name, "id": name, "file": "", "window": "latest"}
                for query in asked.get(route, [""]):
                    path = f"{route}?{query}".rstrip("?").format(**parts)
                    status, body = self.get(path)
                    self.assertNotRegex(body.replace(f"`{name}`", "", 1), r"zeta|240\.9\.8", path)
                    if status == 200 and "acme_all" in body:
                        shown.add(route)
        lists = {"/v1/queries", "/v1/timeline", "/v1/alerts", "/metrics"}
        self.assertLessEqual({*asked, *lists, "/v1/queries/{name}/result"}, shown)
        self.assertIn("In the switches", self.succeed("query", "explain", "acme_all", *acme))
        self.assert_refused("may write", "query", "rm", "acme_all", *acme)
        self.assert_refused("only read", "query", "apply", self.source("q"), "--dry-run", *acme)

    def test_a_limited_writer_changes_only_its_own_and_is_logged(self):
        team = self.add_token("team", "--write", "--label", "customer=acme", "--net=all")
        own = self.add_token("own", "--write", "--label", "customer=acme", "--net=192.0.2.0/24")
        self.assertRegex(self.succeed("token", "ls"), r"own .* 192.0.2.0/24\n")
        self.assert_refused("within 192.0.2.0/24", "query", "add", self.source("q"), *own)
        self.assert_refused("--net all", "inspect", "192.0.2.1", "--label=customer=acme", *own)
        self.assert_refused("needs the label", "query", "add", self.source("q", ""), *team)
        self.assert_refused("lacks this token's", "query", "add", self.source("zeta_all"), *team)
        self.assert_refused("lacks this token's", "query", "rm", "zeta_all", *team)
        self.assert_refused("only change", "drain", self.processes("switch")[0]["id"], *team)
        self.assert_refused("write.token", "token", "add", "mine", "--write", *team)
        self.succeed("query", "apply", self.source("q"), "--prune", *team)
        self.assert_runs("zeta_all")
        self.succeed("query", "add", self.source("q", step="sum(ip.len)"), "--overwrite")
        self.assertRegex(
            self.succeed("changes", "q", "--text", "--count=1"),
            r"^\S+Z  \(owner\) replaced query q v2, .*\n  - .*count\(\) }\n  \+ .*sum.*\n$",
        )
        logged = map(json.loads, self.succeed("changes", "--by=team", "--json").splitlines())
        self.assertEqual(
            [(one["action"], one["name"]) for one in logged],
            [("removed", "acme_all"), ("added", "q")],
        )

    def test_revoking_takes_effect_at_once_and_outlasts_a_restore(self):
        kept = self.add_token("kept")
        gone = self.add_token("gone")
        self.assert_refused("already", "token", "add", "gone")
        self.assert_refused("NAME=VALUE", "token", "add", "open", "--label", "")
        self.assert_refused("letters", "token", "add", "(owner)")
        out = self.folder / "watched"
        watch = self.background("watch", "--out", out, *gone, "--dir", self.dir)
        eventually(lambda: out.exists() and out.stat().st_size)
        self.succeed("token", "revoke", "gone")
        self.assertEqual([self.get("/v1/queries", api)[0] for api in self.apis], [401, 401])
        self.assertEqual(watch.wait(PATIENCE_SECONDS), 1)
        self.assertIn(b"revoked", watch.stderr.read())

        log = self.succeed("changes")
        self.assertIn("revoked token gone", log)
        self.succeed("backup", self.folder / "saved")
        self.succeed("down")
        stored = b"".join(path.read_bytes() for path in self.dir.rglob("db"))
        self.assertTrue(b"tokens/gone" in stored and self.secret.encode() not in stored)
        self.succeed("down", "--purge")
        self.succeed("restore", self.folder / "saved")
        self.assertEqual(self.succeed("changes", "kept", "gone", *kept), log)
        self.assert_refused("revoked", "query", "ls", *gone)

    def test_a_restore_brings_back_no_token_that_was_revoked_since_the_backup(self):
        kept, gone, renewed = map(self.add_token, ("kept", "gone", "renewed"))
        self.succeed("backup", self.folder / "saved")
        for name in "gone", "renewed":
            self.succeed("token", "revoke", name)
        self.add_token("renewed")
        self.succeed("restore", self.folder / "saved")
        for token in gone, renewed:
            self.assert_refused("revoked", "query", "ls", *token)
        self.succeed("query", "ls", *kept)
        eventually(lambda: self.succeed("changes").count("(cluster) revoked token") == 2)
