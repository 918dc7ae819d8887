"""The status page in a real browser. Each test leaves a screenshot in its temporary directory.

The page refreshes itself and sends requests at any time. A test therefore reads it through the `wait_for_*`
methods, or after one of those has shown the state that it reads. It holds no element that the page replaces.
"""

import contextlib
import json

import pytest

from tests.harness.browser import CHROMIUM_PATH, DRIVER_PATH, start_browser
from tests.harness.waiting import TIMEOUT_SECONDS, wait_until

needs_browser = pytest.mark.skipif(
    not (CHROMIUM_PATH and DRIVER_PATH), reason="needs chromium and chromedriver on PATH"
)

# Injects states that a real job leaves too quickly: `statusOverrides` replaces fields of every job.
STATUS_OVERRIDE_SCRIPT = """void (window.fetch = ((fetch) => async (path, options) => {
  const response = await fetch(path, options);
  const headers = new Headers(response.headers);
  if (statusOverrides.partial) headers.set("Roundtrip-Partial", "true");
  if (path !== "/v1/jobs") return new Response(await response.text(), { status: response.status, headers });
  return Response.json({ jobs: (await response.json()).jobs.map((job) => ({ ...job, ...statusOverrides })) });
})(window.originalFetch ??= window.fetch))"""
# WebDriver finds an element and clicks its position in separate steps, between which the page may change.
CLICK_SCRIPT = """((element) => Boolean(element?.checkVisibility() && !element.disabled) &&
  (element.focus(), element.click(), true))(document.evaluate(XPATH, document).iterateNext())"""


class StatusPage:
    def __init__(self, browser, node):
        self.browser, self.node = browser, node

    def log_in(self, token):
        self.wait_for_text("API token")
        self.browser.submit_text("#token", token)

    def open_link(self, link):
        """Return when the page has handled the link, and shows the state of the cluster after the call."""
        # The increment discards a refresh in progress, whose list of jobs may be outdated.
        self.browser.evaluate_script(
            f"location.hash === '#{link}' || new Promise((resolve) => (++refreshCount, "
            f"addEventListener('hashchange', () => resolve(), {{ once: true }}), location.hash = '{link}'))"
        )
        self.refresh_state()

    def refresh_state(self):
        self.browser.evaluate_script("void (refreshUnixMilliseconds = null, refreshPage())")
        self.wait_for_value("refreshUnixMilliseconds !== null", True)

    def pause_refresh(self):
        """Also discard a refresh in progress. A hidden page starts none."""
        self.browser.evaluate_script(
            "void (Object.defineProperty(document, 'hidden', { value: true, configurable: true }), "
            "refreshPage())"
        )

    def resume_refresh(self):
        self.browser.evaluate_script("delete document.hidden")

    def wait_for_value(self, expression, expected):
        values = [None]

        def has_expected_value():
            values[0] = self.browser.evaluate_script(expression)
            return values[0] == expected

        try:
            wait_until(has_expected_value, f"{expression} is {expected!r}")
        except TimeoutError as error:
            error.add_note(f"It is {values[0]!r}. The page shows:\n{self.browser.get_visible_text()}")
            raise

    def wait_for_text(self, text, is_visible=True):
        self.wait_for_value(f"document.body.innerText.includes({json.dumps(text)})", is_visible)

    def wait_for_elements(self, selector, expected_texts):
        self.wait_for_value(
            f"[...document.querySelectorAll({json.dumps(selector)})].map((element) => element.textContent)",
            expected_texts,
        )

    def click_element(self, xpath):
        self.wait_for_value(CLICK_SCRIPT.replace("XPATH", json.dumps(xpath)), True)

    def search_account(self, account, expected_text):
        self.browser.submit_text("#account", account)
        self.wait_for_text(expected_text)

    def override_status(self, **fields):
        self.browser.evaluate_script(f"window.statusOverrides = {json.dumps(fields)}")
        self.browser.evaluate_script(STATUS_OVERRIDE_SCRIPT)
        self.refresh_state()


@contextlib.contextmanager
def open_status_page(cluster, directory):
    with start_browser(directory / "profile") as browser:
        browser.send_command("/timeouts", {"script": int(TIMEOUT_SECONDS * 1000)})
        page = StatusPage(browser, cluster.list_nodes()[-1])
        browser.open_page(page.node.endpoint)
        page.log_in("invalid")
        page.wait_for_text("the token is not valid")
        page.log_in(cluster.read_token("read-only"))
        page.wait_for_text(page.node.id)
        yield page
        browser.save_screenshot(directory / "page.png")
        urls = browser.evaluate_script("performance.getEntriesByType('resource').map((entry) => entry.name)")
        assert urls and all(url.startswith(f"{page.node.endpoint}/") for url in urls)
        # The browser logs each expected error response as a resource that failed to load.
        # Its own start page may log too.
        messages = [message for message in browser.read_console() if not message.startswith("chrome://")]
        assert [message for message in messages if "Failed to load resource" not in message] == []


def open_complete_job(page, status):
    page.open_link(status["job"])
    page.wait_for_text(f"{status['job']}: complete")
    return status["job"]
