"""Drives the web page in headless Chromium."""

import os
import shutil
import socket
import tomllib
from pathlib import Path

from local_cluster import ClusterTestCase, eventually, needlepoint
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1440,1080",
]
QUIET_SCENARIO = """
window = "1s"
[network]
switches = 2
packets_per_second = 2_000
[planner]
nodes = 1
[store]
nodes = 1
[stream]
nodes = 2
"""
MARKUP = "<img src=x onerror=alert(1)>"


class PageTestCase(ClusterTestCase):
    def setUp(self):
        super().setUp()
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.accept_insecure_certs = True  # The test cluster is its own authority.
        for flag in [*CHROMIUM_FLAGS, f"--user-data-dir={self.folder / 'browser'}"]:
            options.add_argument(flag)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        self.browser = webdriver.Chrome(
            service=Service(shutil.which("chromedriver")), options=options
        )
        self.addCleanup(self.browser.quit)

    def tearDown(self):
        # Refusals by the API are expected; exceptions and breaches of the content policy are not.
        log = self.browser.get_log("browser")
        self.assertEqual([entry for entry in log if entry["source"] != "network"], [])

    def start(self, scenario):
        self.succeed("up", "--scenario", scenario, "--threads", 1)
        self.browser.get(f"http://{self.processes('planner')[0]['api']}/")

    def start_quiet(self, more=""):
        self.start(self.write("scenario.toml", QUIET_SCENARIO + more))

    def start_with_credentials(self, text, place):
        """Gives a function that reads a token's file."""
        file = self.folder / "site" / "cluster.toml"
        scenario = self.write("scenario.toml", text)
        host = f"127.1.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
        hosts = [f"--{role}-hosts={host}" for role in ("switch", "stream", "planner", "etcd")]
        needlepoint("init", "--out", file, "--scenario", scenario, *hosts).check_returncode()
        self.background("host", "--cluster", file, "--name", host, "--dir", self.dir)
        cluster = tomllib.loads(file.read_text())["cluster"]
        address = cluster["nodes"]["planner"][0]["api"]

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex((host, int(address.split(":")[1]))) == 0

        def token(name):
            return (file.parent / cluster["credentials"] / name).read_text().strip()

        eventually(listens)
        self.browser.get(f"https://{address}/{place}")
        return token

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.browser.execute_script(script, selector)

    def see(self, selector, text):
        try:
            eventually(lambda: text in " ".join(self.texts(selector)))
        except AssertionError:
            self.fail(f"{text!r} never appeared in {selector}: {self.texts(selector)}")

    def follow(self, link):
        eventually(lambda: self.browser.find_elements(By.LINK_TEXT, link))
        self.browser.find_element(By.LINK_TEXT, link).click()

    def type(self, selector, text):
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def show_result(self, result):
        script = """
            const [result, done] = arguments;
            import("./query_detail.js").then(({ showDetail }) => {
              showDetail({ name: "q", window: 1, result }, { strip: () => "" }, 1);
              done([...document.querySelectorAll("#result :is(td, p)")].map((e) => e.textContent));
            });"""
        return self.browser.execute_async_script(script, result)

    def question(self):
        return WebDriverWait(self.browser, 20).until(alert_is_present())

    def screenshot(self, name):
        if folder := os.environ.get("NEEDLEPOINT_SCREENSHOTS"):
            self.browser.save_screenshot(str(Path(folder) / name))
