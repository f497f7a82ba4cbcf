"""Alerts reach a real Alertmanager, and results a real PostgreSQL, whatever fails meanwhile."""

import contextlib
import http.server
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import threading
from pathlib import Path

from clocks_test import HOURS, ClocksTestCase, window_now
from known_bug import known_bug
from local_cluster import ClusterTestCase, eventually, fetch, needlepoint
from tutorial import ROOT
from webhook_test import Pager

SCENARIO = """
network = {switches = 1, packets_per_second = 300}
stream.nodes = 1
store = {nodes = 1, retention = "3s"}
queries.text = '''
  query busy [customer = "o'neil; -- \\\\ \\x00"] { packets | reduce n = count() by ip.proto }
'''
"""


class OutputTestCase(ClusterTestCase):
    def setUp(self):
        super().setUp()
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.port = probe.getsockname()[1]

    def up(self, settings):
        self.succeed("up", "--scenario", self.write("s.toml", settings + SCENARIO), "--speed", 3)

    def serve(self, command, **options):
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.server = subprocess.Popen(command, **quiet, **options)
        self.addCleanup(self.stop_server)

    def stop_server(self):
        self.server.send_signal(signal.SIGQUIT)  # Neither server saves anything first.
        self.server.wait()

    def kill_leader(self):
        def leaders():
            apis = enumerate(planner["api"] for planner in self.processes("planner"))
            return [i for i, api in apis if "planner_leading 1\n" in fetch(api, "/metrics")]

        self.kill("planner", eventually(leaders)[0])

    def problems(self):
        return " ".join(self.status()["problems"])


class AlertmanagerTest(OutputTestCase):
    def start_server(self, settings="route: {receiver: none}\nreceivers: [{name: none}]\n"):
        config = self.write("am.yml", settings)
        self.serve(
            [
                "prometheus-alertmanager",
                f"--config.file={config}",
                f"--storage.path={self.folder / 'am'}",
                f"--web.listen-address=127.0.0.1:{self.port}",
                "--cluster.listen-address=",
            ]
        )

    def of_tcp(self):
        with contextlib.suppress(OSError):
            return json.loads(fetch(f"127.0.0.1:{self.port}", '/api/v2/alerts?filter=ip_proto="6"'))

    def test_the_manuals_route_pages_for_a_short_attack(self):
        pager = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Pager))
        pager.calls = []
        threading.Thread(target=pager.serve_forever, daemon=True).start()
        self.addCleanup(pager.shutdown)
        manual = (ROOT / "docs" / "operations" / "outputs.md").read_text()
        (route,) = re.findall(r"```yaml\n(route:.*?)```", manual, re.DOTALL)
        hook = {"url": f"http://127.0.0.1:{pager.server_port}/", "send_resolved": False}
        receivers = [{"name": "tickets"}, {"name": "pager", "webhook_configs": [hook]}]
        self.start_server(f"{route}receivers: {json.dumps(receivers)}\n")
        eventually(lambda: self.of_tcp() == [])
        self.up(f'alerts.alertmanagers = ["http://127.0.0.1:{self.port}"]')
        text = 'query short [severity = "high"] { packets | reduce n = count() }'
        self.succeed("query", "add", self.write("q.npq", text))
        self.succeed("watch", "short", "--events", "--from=oldest", "--count=1")
        self.succeed("query", "rm", "short")
        _, _, page = eventually(lambda: pager.calls)[0]
        self.assertEqual((page["status"], page["groupLabels"]), ("firing", {"alertname": "short"}))

    def test_an_alert_fires_outlasts_both_sides_and_ends(self):
        self.up(f'alerts.alertmanagers = ["http://user:secret@127.0.0.1:{self.port}"]')
        eventually(lambda: f"at http://127.0.0.1:{self.port} is failing" in self.problems())
        for planner in self.processes("planner"):
            eventually(lambda api=planner["api"]: "outputs_failing 1\n" in fetch(api, "/metrics"))
        self.start_server()
        (alert,) = eventually(self.of_tcp)
        events = map(json.loads, self.succeed("history", "--events", "--from=1h").splitlines())
        start = next(event for event in events if event["key"] == {"ip.proto": 6})
        own = {"alertname": "busy", "alert_id": start["id"], "certainty": "certain"}
        self.assertEqual(alert["labels"], {**start["labels"], **own, "ip_proto": "6"})
        self.assertRegex(alert["annotations"]["summary"], r"^busy: ip.proto=6 n=\d+$")
        eventually(lambda: "Alertmanager" not in self.problems())

        self.stop_server()
        self.kill_leader()
        self.start_server()
        self.assertEqual(eventually(self.of_tcp)[0]["labels"], alert["labels"])
        self.succeed("query", "rm", "busy")
        eventually(lambda: self.of_tcp() == [])


class PostgresTestCase(OutputTestCase):
    def setUp(self):
        super().setUp()
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent
        home = Path(self.enterContext(tempfile.TemporaryDirectory()))
        home.chmod(0o777)
        self.owner = {"user": "nobody" if os.geteuid() == 0 else None, "cwd": home}
        initdb = [self.programs / "initdb", "-Ddata", "-Unoc", "-Atrust", "-EUTF8", "--no-sync"]
        subprocess.run(initdb, check=True, capture_output=True, **self.owner)
        self.url = f"postgresql://noc:secret@127.0.0.1:{self.port}/postgres"
        self.settings = f'history.postgresql = "{self.url}"\n'
        self.start_server()

    def start_server(self):
        command = [self.programs / "postgres", "-Ddata", "-h127.0.0.1", f"-p{self.port}", "-k", ""]
        self.serve([*command, "-F"], **self.owner)  # Only its process is ever lost.
        eventually(lambda: self.select("SELECT 1"))

    def select(self, sql):
        command = [self.programs / "psql", self.url, "-XAtc", f"SELECT to_json(t) FROM ({sql}) t"]
        lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        return [list(json.loads(line).values()) for line in lines.splitlines()]

    def plant_stretch(self, first, last, query="leap"):
        """As a clock that leapt from the one window to the other leaves it."""
        row = f"'{query}', {last}, to_timestamp({3 * last}), {last - first + 1}"
        sql = f"INSERT INTO needlepoint_results VALUES ({row}, 1, '{{}}', false, 0, '[]', 1)"
        command = [self.programs / "psql", self.url, "-Xc", sql]
        eventually(
            lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0
        )

    def planted_stretch(self):
        ends = "window_number - windows + 1 AS first, window_number"
        dated = "start = to_timestamp(3 * window_number)"
        return self.select(
            f"SELECT {ends} FROM needlepoint_results WHERE query = 'leap' AND {dated}"
        )

    def alter(self, sql):
        command = [self.programs / "psql", self.url, "-Xc", sql]
        subprocess.run(command, capture_output=True, check=True)

    def assert_has_every_value_once(self):
        last = self.status()["window"]
        eventually(
            lambda: self.select(f"SELECT FROM needlepoint_results WHERE window_number = {last}")
        )
        lines = self.succeed("history", "busy", "--from=0", "--to", last).splitlines()
        results = list(map(json.loads, lines))
        up_to_last = f"WHERE window_number <= {last}"
        self.assertCountEqual(
            self.select(
                f"SELECT window_number, key, name, low FROM needlepoint_values {up_to_last}"
            ),
            [
                [result["window"], {"ip.proto": row["ip.proto"]}, "n", row["n"]]
                for result in results
                for row in result["rows"]
            ],
        )
        windows = "generate_series(window_number - windows + 1, window_number)"
        self.assertEqual(
            self.select(f"SELECT {windows} FROM needlepoint_results {up_to_last} ORDER BY 1"),
            [[result["window"]] for result in results],
        )


class PostgresTest(PostgresTestCase):
    def test_nothing_is_missed_or_doubled_after_an_outage_past_the_retention(self):
        self.up(self.settings)
        labels = eventually(lambda: self.select("SELECT labels FROM needlepoint_results"))
        self.assertEqual(labels[0], [{"customer": "o'neil; -- \\ \\x00"}])
        self.stop_server()
        first = json.loads(self.succeed("watch", "--from=oldest", "--count=1"))["window"]
        unwritten = self.status()["window"] + 2
        eventually(lambda: "PostgreSQL is failing" in self.problems())
        self.assertNotIn("secret", self.problems())

        def oldest_in_store():
            error = needlepoint("collect", "--windows=1", "--dir", self.dir).stderr
            return int(error.split()[-1]) if "the oldest kept is" in error else first

        eventually(lambda: oldest_in_store() > unwritten)
        self.kill_leader()
        self.start_server()
        self.assert_has_every_value_once()
        eventually(lambda: "PostgreSQL" not in self.problems())

    def test_a_database_that_takes_no_rows_is_soon_reported(self):
        self.up(self.settings)
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        command = [self.programs / "psql", self.url, "-Xq"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as session:
            print("BEGIN; LOCK needlepoint_results;", file=session.stdin, flush=True)
            eventually(lambda: "is failing: a write has taken over 5 s" in self.problems())
        eventually(lambda: "PostgreSQL" not in self.problems())

    def test_the_time_limit_holds_for_its_own_writes_and_for_no_other_client_of_a_pool(self):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        home = self.owner["cwd"]
        (home / "users").write_text('"noc" ""\n')
        (home / "pool.ini").write_text(
            f"[databases]\n* = host=127.0.0.1 port={self.port}\n[pgbouncer]\nlisten_port = {port}\n"
            "listen_addr = 127.0.0.1\nunix_socket_dir =\nauth_type = trust\nauth_file = users\n"
            "pool_mode = transaction\ndefault_pool_size = 1\n"
        )
        pool = subprocess.Popen(["/usr/sbin/pgbouncer", "-q", "pool.ini"], **self.owner)
        self.addCleanup(pool.wait)
        self.addCleanup(pool.kill)
        self.url = self.url.replace(f":{self.port}/", f":{port}/")
        eventually(lambda: self.select("SELECT 1"))
        self.up(f'history.postgresql = "{self.url}"\n')
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        limit = "current_setting('statement_timeout')"
        self.assertEqual(self.select(f"SELECT {limit}"), [["0"]])
        self.alter(f"ALTER TABLE needlepoint_results ADD had text DEFAULT {limit}")
        eventually(lambda: self.select("SELECT FROM needlepoint_results WHERE had = '1min'"))
        pause = "current_setting('idle_in_transaction_session_timeout')"
        self.assertEqual(self.select(f"SELECT {pause}"), [["0"]])
        self.alter(f"ALTER TABLE needlepoint_results ADD pause text DEFAULT {pause}")
        eventually(lambda: self.select("SELECT FROM needlepoint_results WHERE pause = '10s'"))
        self.assert_has_every_value_once()

    def test_older_tables_get_the_columns_that_name_a_drain(self):
        scenario = self.settings + SCENARIO.replace("switches = 1", "switches = 2")
        self.succeed("up", "--scenario", self.write("s.toml", scenario), "--speed", 3)
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        self.alter("ALTER TABLE needlepoint_values DROP IF EXISTS drained")
        columns = (f"DROP IF EXISTS {name}" for name in ("drained", "suspects", "seconds"))
        self.alter(f"ALTER TABLE needlepoint_results {', '.join(columns)}")
        self.assert_has_every_value_once()
        name = self.processes("switch")[0]["id"]
        self.succeed("drain", name)
        sql = """SELECT r.drained, suspects, seconds FROM needlepoint_results r
            JOIN needlepoint_values v USING (query, window_number) WHERE v.drained"""
        self.assertEqual(eventually(lambda: self.select(sql))[0], [[name], [], 3])

    def test_an_operators_own_column_gets_its_default(self):
        self.up(self.settings)
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        self.alter("""ALTER TABLE needlepoint_values ADD own int;
                      ALTER TABLE needlepoint_values ALTER own SET DEFAULT 7""")
        eventually(lambda: self.select("SELECT FROM needlepoint_values WHERE own = 7"))

    def test_a_replay_waits_for_it_and_a_second_one_adds_nothing(self):
        scenario = self.write("s.toml", self.settings + SCENARIO)
        for _ in range(2):
            lines = self.succeed("run", "--scenario", scenario, "--windows=5").splitlines()
            counts = [row["n"] for line in lines for row in json.loads(line)["rows"]]
            self.assertGreaterEqual(len(counts), 5)
            self.assertCountEqual(
                self.select("SELECT low, high, exact FROM needlepoint_values"),
                [[n, n, True] for n in counts],
            )

    def test_a_replays_alerts_are_added_once_and_a_role_for_results_alone_goes_on(self):
        scenario = self.write("s.toml", self.settings + SCENARIO)
        columns = "event, key, certainty, early, body -> 'labels' ->> 'customer'"
        for _ in range(2):
            first = json.loads(self.succeed("run", "--scenario", scenario, "--windows=1"))
            keys = [{"ip.proto": row["ip.proto"]} for row in first["rows"]]
            self.assertTrue(keys)
            self.assertCountEqual(
                self.select(f"SELECT {columns} FROM needlepoint_events"),
                [["start", key, "certain", False, "o'neil; -- \\ \\x00"] for key in keys],
            )
        self.alter("""DROP TABLE needlepoint_events; CREATE ROLE writer LOGIN;
            REVOKE CREATE ON SCHEMA public FROM PUBLIC;
            GRANT ALL ON needlepoint_results, needlepoint_values TO writer""")
        scenario = self.write("s.toml", self.settings.replace("noc", "writer") + SCENARIO)
        self.succeed("run", "--scenario", scenario, "--windows=2")
        self.assertEqual(self.select("SELECT count(*) FROM needlepoint_results"), [[2]])

    def test_events_wait_while_their_role_lacks_the_rights_that_it_had(self):
        self.alter("CREATE ROLE writer LOGIN; GRANT CREATE ON SCHEMA public TO writer")
        self.up(self.settings.replace("noc", "writer"))
        eventually(lambda: self.select("SELECT FROM needlepoint_events"))
        self.alter("ALTER TABLE needlepoint_events OWNER TO noc")
        self.succeed("query", "rm", "busy")
        eventually(lambda: "alerts to PostgreSQL is failing" in self.problems())
        self.alter("GRANT ALL ON needlepoint_events TO writer")
        eventually(lambda: self.select("SELECT FROM needlepoint_events WHERE event = 'end'"))

    def test_a_role_with_its_own_schema_takes_no_other_clusters_tables(self):
        west = "CREATE ROLE west LOGIN IN ROLE noc; CREATE SCHEMA AUTHORIZATION west"
        subprocess.run([self.programs / "psql", self.url, "-Xqc", west], check=True)
        for role, schema in ("noc", "public"), ("west", "west"):
            scenario = self.write("s.toml", self.settings.replace("noc", role) + SCENARIO)
            self.succeed("run", "--scenario", scenario, "--windows=2")
            self.assertEqual(
                self.select(f"SELECT count(*) FROM {schema}.needlepoint_results"), [[2]]
            )

    def test_a_result_that_takes_many_statements_is_added_once(self):
        notes = ", ".join(f'note{i} = "{"x" * 1_000}"' for i in range(8))
        values = ", ".join(f"v{i} = n" for i in range(50))
        top = "packets | reduce n = count() by ip.dst | top 30 by n"
        queries = self.write("q.npq", f"query wide {{ {top} | map ip.dst, {notes}, {values} }}")
        scenario = self.write("s.toml", self.settings + SCENARIO)
        for _ in range(2):
            self.succeed("run", "--scenario", scenario, "--queries", queries, "--windows=1")
            counts = "SELECT count(*) FROM needlepoint_values WHERE query = 'wide' GROUP BY"
            self.assertEqual(self.select(f"{counts} xmin::text"), [[30 * 50]])
            self.assertGreater(len(self.select(f"{counts} cmin::text")), 2)

    def test_a_restore_gives_no_window_a_second_result(self):
        long = "query long every 6s { packets | reduce n = count() }\n  query busy"
        scenario = self.write("s.toml", self.settings + SCENARIO.replace("query busy", long))
        self.succeed("up", "--scenario", scenario, "--speed", 8)

        def await_windows(count):
            last = eventually(lambda: self.status()["window"]) + count
            later = f"SELECT DISTINCT query FROM needlepoint_results WHERE window_number > {last}"
            eventually(lambda: len(self.select(later)) == 2)

        await_windows(0)
        self.succeed("backup", self.folder / "backup")
        await_windows(50)
        self.succeed("restore", self.folder / "backup")
        stretches = "SELECT DISTINCT query FROM needlepoint_results WHERE NOT exact"
        eventually(lambda: len(self.select(stretches)) == 2)
        await_windows(4)
        for query, step in ("busy", 1), ("long", 2):
            each = f"window_number - {step} * generate_series(0, windows - 1)"
            rows = self.select(f"SELECT {each} FROM needlepoint_results WHERE query = '{query}'")
            windows = sorted(window for (window,) in rows)
            self.assertEqual(windows, list(range(windows[0], windows[-1] + 1, step)))

    def test_a_restore_clears_only_what_is_dated_in_the_future(self):
        self.up(self.settings)
        first = eventually(lambda: self.status()["window"])
        self.succeed("backup", self.folder / "backup")
        self.plant_stretch(first, first + 10_000)
        self.succeed("restore", self.folder / "backup")
        eventually(lambda: self.planted_stretch() != [[first, first + 10_000]])
        ((kept_from, kept_to),) = self.planted_stretch()
        self.assertEqual(kept_from, first)
        self.assertLessEqual(kept_to, eventually(lambda: self.status()["window"]) + 5)

    def restore_while_deletions_do(self, statement):
        """Returns the stretch that was planted before the restore."""
        self.up(self.settings)
        first = eventually(lambda: self.status()["window"])
        self.succeed("backup", self.folder / "backup")
        self.plant_stretch(first, first + 10_000)
        self.alter(f"""CREATE SEQUENCE tries;
            CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql
                AS $$ BEGIN PERFORM nextval('tries'); {statement}; RETURN NULL; END $$;
            CREATE TRIGGER fail BEFORE DELETE ON needlepoint_results EXECUTE FUNCTION fail()""")
        self.succeed("restore", self.folder / "backup")
        eventually(lambda: self.select("SELECT FROM tries WHERE is_called"))
        return [[first, first + 10_000]]

    def test_the_future_is_cleared_though_the_first_try_loses_its_connection(self):
        planted = self.restore_while_deletions_do(
            "PERFORM pg_terminate_backend(pg_backend_pid()) WHERE currval('tries') = 1"
        )
        eventually(lambda: self.planted_stretch() != planted)

    def test_a_role_that_may_not_delete_gets_results_after_a_restore(self):
        self.restore_while_deletions_do("RAISE insufficient_privilege")
        now = eventually(lambda: self.status()["window"])
        eventually(
            lambda: self.select(f"SELECT FROM needlepoint_values WHERE window_number > {now}")
        )

    def outage_after_restore(self, leap):
        """Whether a window of the outage gets its result, though a leap had left a row for it."""
        self.alter("CREATE ROLE writer LOGIN SUPERUSER")
        self.up(self.settings.replace("noc", "writer"))
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        self.succeed("backup", self.folder / "backup")
        self.alter("ALTER ROLE writer NOLOGIN")
        self.succeed("restore", self.folder / "backup")
        self.succeed("watch", "--count=1")
        missed = eventually(lambda: self.status()["window"]) + 1
        self.plant_stretch(missed, missed + leap, "busy")
        eventually(lambda: (self.status()["window"] or 0) > missed + 5)
        self.alter("ALTER ROLE writer LOGIN")
        real = "SELECT FROM needlepoint_results WHERE revision > 1 AND"
        eventually(lambda: self.select(f"{real} window_number > {missed + 5}"))
        covers = f"{missed} BETWEEN window_number - windows + 1 AND window_number"
        return bool(self.select(f"{real} {covers}"))

    def test_an_outage_just_after_a_restore_leaves_no_row_of_the_wrong_time(self):
        self.assertTrue(self.outage_after_restore(leap=10_000))

    def test_known_bug_nor_does_one_that_lasts_until_that_time(self):
        has_result = self.outage_after_restore(leap=2)
        with known_bug():
            self.assertTrue(has_result)


class DiscardTest(PostgresTestCase, ClocksTestCase):
    def setUp(self):
        PostgresTestCase.setUp(self)
        ClocksTestCase.setUp(self)

    def has(self, window):
        return self.select(f"SELECT FROM needlepoint_values WHERE window_number = {window}")

    def test_what_was_dated_in_the_future_leaves_the_database_too(self):
        self.boot(2 * HOURS)
        future = self.await_exact(2 * HOURS)
        eventually(lambda: self.has(future))
        first = window_now() - 100
        self.plant_stretch(first, future)
        self.alter("CREATE PUBLICATION copy FOR ALL TABLES")
        self.put_clocks_right("needlepoint set-time --discard")
        self.assert_repairs("--discard")
        present = self.await_exact()
        eventually(lambda: self.has(present))
        later = f"SELECT count(*) FROM needlepoint_values WHERE window_number > {present + 100}"
        self.assertEqual(self.select(later), [[0]])
        ((kept_from, kept_to),) = self.planted_stretch()
        self.assertEqual(kept_from, first)
        self.assertIn(kept_to, range(first + 99, present))
