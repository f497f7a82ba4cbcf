"""Rows that PostgreSQL loses after it has committed them are written again."""

import shutil
import subprocess

from local_cluster import eventually
from outputs_test import PostgresTestCase


class PostgresFailoverTest(PostgresTestCase):
    def keep_standby(self):
        """It gets nothing more."""
        self.stop_server()
        subprocess.run(["cp", "-a", "data", "standby"], check=True, **self.owner)
        self.start_server()

    def fail_over(self):
        self.stop_server()
        home = self.owner["cwd"]
        shutil.rmtree(home / "data")
        (home / "standby").rename(home / "data")
        self.start_server()

    def test_results_that_have_left_the_store_are_written_again(self):
        self.up(self.settings)
        eventually(lambda: self.select("SELECT FROM needlepoint_values"))
        self.keep_standby()
        later = f"WHERE window_number > {self.status()['window'] + 8}"
        eventually(lambda: self.select(f"SELECT FROM needlepoint_results {later}"))
        self.fail_over()
        self.assert_has_every_value_once()

    def test_a_new_leader_writes_lost_events_again_though_no_other_follows(self):
        self.up(self.settings)
        eventually(lambda: self.select("SELECT FROM needlepoint_events"))
        self.keep_standby()
        self.succeed("query", "rm", "busy")
        ends = "SELECT id FROM needlepoint_events WHERE event = 'end'"
        lost = eventually(lambda: self.select(ends))[0]
        self.fail_over()
        self.kill_leader()
        eventually(lambda: lost in self.select(ends))
