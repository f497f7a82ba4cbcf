"""Certificates are replaced without an outage, by following the manual."""

import shutil
import socket
import ssl
import tomllib
import unittest
from pathlib import Path

from keys_test import BOTH, DeploymentTestCase
from local_cluster import eventually


class CertsTest(DeploymentTestCase):
    host = "127.0.0.2"

    def test_status_names_a_node_whose_own_certificate_is_about_to_expire(self):
        (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        later = ("env", f"LD_PRELOAD={library}", "FAKETIME=+800d", "DONT_FAKE_MONOTONIC=1")
        self.stop("stream")
        self.start("stream", "stream", 0, self.file, enter=later)
        eventually(lambda: "certificate of stream 0 has" in self.call("status").stderr)

    def test_a_new_authority_names_the_hosts_of_the_cluster_file(self):
        self.assertEqual(self.call("certs", "--out", self.folder / "new").returncode, 0)
        certificate = ssl.PEM_cert_to_DER_cert((self.folder / "new" / "node.pem").read_text())
        self.assertIn(socket.inet_aton(self.host), certificate)

    def ports_that_take(self, keys):
        """Of all that want a certificate. In TLS 1.2, a refusal fails the handshake."""
        nodes = tomllib.loads(self.file.read_text())["cluster"]["nodes"]
        ports = {"stream": nodes["stream"][0], "planner": nodes["planner"][0]["address"]}
        ports |= {switch["name"]: switch["address"] for switch in nodes["switch"]}
        ports |= {f"etcd {kind}": nodes["etcd"][0][kind] for kind in ("address", "peer", "guard")}
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.maximum_version = ssl.TLSVersion.TLSv1_2
        tls.load_cert_chain(keys / "node.pem", keys / "node-key.pem")

        def takes(address):
            with socket.create_connection(address.split(":"), 60) as link:
                try:
                    tls.wrap_socket(link).close()
                except (ssl.SSLError, ConnectionError):
                    return False
                return True

        return [name for name, address in ports.items() if takes(address)]

    def hand_out(self, keys, *authorities):
        shutil.copytree(keys, self.keys, dirs_exist_ok=True)
        trusted = "".join((folder / "ca.pem").read_text() for folder in authorities)
        (self.keys / "ca.pem").write_text(trusted)
        for name in BOTH:
            own = self.folder / name / "credentials"
            shutil.copy(keys / "for-switches" / f"switch-{name}.pem", own)
            (own / "ca.pem").write_text(trusted)

    def restart_and_await_counts(self, *labels):
        for label in labels:
            self.running[label].terminate()
            self.running[label].wait()
            self.restart(label)
        eventually(lambda: self.call("status").returncode == 0)
        self.await_counts(BOTH)

    def test_a_change_of_authority_ends_the_old_key_and_keeps_the_rest(self):
        old, new = self.folder / "old", self.folder / "new"
        token = self.write("noc.token", self.call("token", "add", "noc").stdout)
        self.call("node", "revoke", "b").check_returncode()  # The store now names its good key.
        shutil.copytree(self.keys, old)
        shutil.copytree(old, new, ignore=shutil.ignore_patterns("ca*.pem", "node*.pem"))
        self.call("certs", "--out", new).check_returncode()
        for keys, authorities in (old, [old, new]), (new, [old, new]), (new, [new]):
            self.assertEqual(len(self.ports_that_take(old)), 7)
            self.hand_out(keys, *authorities)
            self.restart_and_await_counts("b", "planner")
            self.restart_and_await_counts("a", "stream", "etcd")
        self.assertEqual(self.ports_that_take(old), [])
        self.assertEqual(len(self.ports_that_take(new)), 7)
        for file in token, old / "read.token":
            self.call("query", "show", "q", "--token-file", file).check_returncode()


if __name__ == "__main__":
    unittest.main()
