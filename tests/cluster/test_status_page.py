"""The status page in a real browser. The test leaves screenshots in its temporary directory."""

import itertools

import pytest

from tests.cluster.jobs import create_job_name
from tests.harness.browser import CHROMIUM_PATH, DRIVER_PATH, start_browser
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.skipif(
    not (CHROMIUM_PATH and DRIVER_PATH), reason="needs chromium and chromedriver on PATH"
)

MARKUP_ACCOUNT = '<img src=x onerror="document.title=1">'
RING = [MARKUP_ACCOUNT, "007", "DE89370400440532013000", "=1+1", "a,b", "&amp;"]


def test_status_page(jobs, cluster, tmp_path):
    chords = [(account, RING[0]) for account in RING]
    edges = [*itertools.pairwise(RING), *chords, ("007", "acyclic")]
    job, stalled_job = jobs.check_graph(edges)["job"], create_job_name()
    node = cluster.list_nodes()[-1]
    with start_browser(tmp_path / "profile") as browser:

        def wait_for_text(text):
            wait_until(lambda: text in browser.get_visible_text(), f"the page shows {text!r}")

        browser.open_page(f"{node.endpoint}/#{job}")
        browser.submit_text("#token", "invalid")
        wait_for_text("the token is not valid")
        browser.submit_text("#token", cluster.read_token("read-only"))
        wait_for_text(f"{job}: complete")
        wait_for_text(node.id)
        for account, text in [
            ("absent", "Unknown account"),
            ("acyclic", "It is on no cycle."),
            (MARKUP_ACCOUNT, f"{MARKUP_ACCOUNT} is in the component 007 of 6 accounts. It is on 6 cycles."),
        ]:
            browser.submit_text("#account", account)
            wait_for_text(text)
        assert " → ".join([*RING, RING[0]]) in browser.get_visible_text()
        assert browser.evaluate_script("document.querySelectorAll('#cycles circle').length") == sum(range(7))
        assert browser.evaluate_script("[document.images.length, document.title]") == [0, "roundtrip"]
        browser.save_screenshot(tmp_path / "complete.png")

        jobs.client.submit_job(stalled_job, tmp_path / "absent", node_local=True, expect_files=1)
        try:
            browser.open_page(f"{node.endpoint}/#{stalled_job}")
            wait_for_text(wait_until(lambda: jobs.client.get_status(stalled_job)["reason"], "the job stalls"))
            browser.submit_text("#account", "007")
            wait_for_text("Not finished")
            browser.save_screenshot(tmp_path / "stalled.png")
        finally:
            jobs.client.run("delete", stalled_job)

        urls = browser.evaluate_script("performance.getEntriesByType('resource').map((entry) => entry.name)")
        assert urls and all(url.startswith(f"{node.endpoint}/") for url in urls)
        # The browser logs each expected error response as a resource that failed to load.
        assert [
            message for message in browser.read_console() if "Failed to load resource" not in message
        ] == []
