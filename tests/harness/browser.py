"""Headless Chromium, driven through ChromeDriver's WebDriver protocol."""

import base64
import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.harness import processes
from tests.harness.api import ApiClient, ApiError

CHROMIUM_PATH = shutil.which("chromium")
DRIVER_PATH = shutil.which("chromedriver")
CHROMIUM_OPTIONS = (
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--window-size=1280,1500"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
    # Chromium's sandbox does not start as root.
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
)
ENTER_KEY = "\ue007"


class Browser:
    def __init__(self, driver: ApiClient, profile_directory: Path) -> None:
        self._driver, self._session_path = driver, "/session"
        options = {
            "binary": CHROMIUM_PATH,
            "args": [*CHROMIUM_OPTIONS, f"--user-data-dir={profile_directory}"],
        }
        capabilities = {"goog:chromeOptions": options, "goog:loggingPrefs": {"browser": "ALL"}}
        self._session_path += (
            "/" + self.send_command("", {"capabilities": {"alwaysMatch": capabilities}})["sessionId"]
        )

    def send_command(self, path: str, body: object = None) -> Any:
        response = self._driver.send_request(
            "GET" if body is None else "POST", self._session_path + path, body
        )
        if response.status != 200:
            raise ApiError(response)
        return response.parse_json()["value"]

    def open_page(self, url: str) -> None:
        self.send_command("/url", {"url": url})

    def evaluate_script(self, expression: str) -> Any:
        return self.send_command("/execute/sync", {"script": f"return {expression}", "args": []})

    def get_visible_text(self) -> str:
        return str(self.evaluate_script("document.body.innerText"))

    def submit_text(self, selector: str, text: str) -> None:
        [element] = self.send_command("/element", {"using": "css selector", "value": selector}).values()
        self.send_command(f"/element/{element}/clear", {})
        self.send_command(f"/element/{element}/value", {"text": text + ENTER_KEY})

    def read_console(self) -> list[str]:
        return [entry["message"] for entry in self.send_command("/se/log", {"type": "browser"})]

    def save_screenshot(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.send_command("/screenshot")))


@contextlib.contextmanager
def start_browser(profile_directory: Path) -> Iterator[Browser]:
    with subprocess.Popen([str(DRIVER_PATH), "--port=0"], stdout=subprocess.PIPE, text=True) as process:
        try:
            matches = (re.search(r"successfully on port (\d+)", line) for line in process.stdout or ())
            with ApiClient(f"http://127.0.0.1:{next(filter(None, matches))[1]}", None) as driver:
                yield Browser(driver, profile_directory)
        finally:
            processes.kill_processes(processes.get_process_tree(process.pid))
