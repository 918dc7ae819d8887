"""Headless Chromium, driven through ChromeDriver's WebDriver protocol."""

import base64
import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.harness import processes
from tests.harness.api import ApiClient, ApiError
from tests.harness.ports import reserve_port_block

CHROMIUM_PATH = shutil.which("chromium")
DRIVER_PATH = shutil.which("chromedriver")
CHROMIUM_OPTIONS = (
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--window-size=1280,1500"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
    # Chromium's sandbox does not start as root.
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
)
ENTER_KEY = "\ue007"
TAB_KEY = "\ue004"


class Browser:
    def __init__(self, driver: ApiClient, profile_directory: Path, debugging_port: int) -> None:
        self._driver, self._session_path = driver, "/session"
        options = {
            "binary": CHROMIUM_PATH,
            "args": [
                *CHROMIUM_OPTIONS,
                f"--user-data-dir={profile_directory}",
                f"--remote-debugging-port={debugging_port}",
            ],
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

    def press_key(self, key: str) -> None:
        actions = [{"type": kind, "value": key} for kind in ("keyDown", "keyUp")]
        self.send_command("/actions", {"actions": [{"type": "key", "id": "keyboard", "actions": actions}]})

    def send_devtools_command(self, name: str, **parameters: object) -> None:
        self.send_command("/goog/cdp/execute", {"cmd": name, "params": parameters})

    def read_console(self) -> list[str]:
        return [entry["message"] for entry in self.send_command("/se/log", {"type": "browser"})]

    def save_screenshot(self, path: Path) -> None:
        path.write_bytes(base64.b64decode(self.send_command("/screenshot")))


@contextlib.contextmanager
def start_browser(profile_directory: Path) -> Iterator[Browser]:
    with contextlib.ExitStack() as resources:
        # With port 0, ChromeDriver takes a free IPv6 port and exits if its number is in use for IPv4.
        port = reserve_port_block(resources)
        process = resources.enter_context(
            subprocess.Popen([str(DRIVER_PATH), f"--port={port}"], stdout=subprocess.PIPE, text=True)
        )
        resources.callback(lambda: processes.kill_processes(processes.get_process_tree(process.pid)))
        if not any("started successfully" in line for line in process.stdout or ()):
            raise RuntimeError(f"ChromeDriver did not start on port {port}")
        driver = resources.enter_context(ApiClient(f"http://127.0.0.1:{port}", None))
        # ChromeDriver cannot connect to the ports that Chromium blocks, such as 5061. None ends in 2.
        yield Browser(driver, profile_directory, debugging_port=port + 2)
