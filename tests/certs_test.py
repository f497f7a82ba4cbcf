"""Certificates are replaced without an outage, by following the manual."""

import socket
import ssl
import unittest
from pathlib import Path

from keys_test import DeploymentTestCase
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


if __name__ == "__main__":
    unittest.main()
