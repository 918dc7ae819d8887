"""The status page in a real browser. Each test leaves a screenshot in its temporary directory."""

import itertools
import json
import signal

import pytest

from tests.cluster.jobs import JobRunner, create_job_name
from tests.harness.browser import CHROMIUM_PATH, DRIVER_PATH, start_browser
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

pytestmark = pytest.mark.skipif(
    not (CHROMIUM_PATH and DRIVER_PATH), reason="needs chromium and chromedriver on PATH"
)

MARKUP_ACCOUNT = '<img src=x onerror="document.title=1">'
RING = [MARKUP_ACCOUNT, "007", "DE89370400440532013000", "=1+1", "a,b", "&amp;"]
# Injects states that a real job leaves too quickly: `statusOverrides` replaces fields of every job.
STATUS_OVERRIDE_SCRIPT = """void (window.fetch = ((fetch) => async (path, options) => {
  const response = await fetch(path, options);
  const headers = new Headers(response.headers);
  if (statusOverrides.partial) headers.set("Roundtrip-Partial", "true");
  if (path !== "/v1/jobs") return new Response(await response.text(), { status: response.status, headers });
  return Response.json({ jobs: (await response.json()).jobs.map((job) => ({ ...job, ...statusOverrides })) });
})(window.originalFetch ??= window.fetch))"""


class StatusPage:
    def __init__(self, browser, cluster):
        self.browser, self.node = browser, cluster.list_nodes()[-1]

    def open_link(self, job):
        self.browser.open_page(f"{self.node.endpoint}/#{job}")

    def wait_for_text(self, text):
        wait_until(lambda: text in self.browser.get_visible_text(), f"the page shows {text!r}")

    def search_account(self, account, expected_text):
        self.browser.submit_text("#account", account)
        self.wait_for_text(expected_text)

    def override_status(self, **fields):
        self.browser.evaluate_script(f"window.statusOverrides = {json.dumps(fields)}")
        self.browser.evaluate_script(STATUS_OVERRIDE_SCRIPT)
        self.browser.evaluate_script("refreshPage()")


@pytest.fixture
def page(cluster, tmp_path):
    with start_browser(tmp_path / "profile") as browser:
        page = StatusPage(browser, cluster)
        page.open_link("")
        browser.submit_text("#token", "invalid")
        page.wait_for_text("the token is not valid")
        browser.submit_text("#token", cluster.read_token("read-only"))
        page.wait_for_text(page.node.id)
        yield page
        browser.save_screenshot(tmp_path / "page.png")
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


def test_account_search(jobs, page):
    chords = [(account, RING[0]) for account in RING]
    open_complete_job(page, jobs.check_graph([*itertools.pairwise(RING), *chords, ("007", "acyclic")]))
    page.wait_for_text("Filters: none.")
    page.search_account("absent", "Unknown account")
    page.search_account("acyclic", "It is on no cycle of length 1 to 6.")
    page.search_account(
        MARKUP_ACCOUNT, f"{MARKUP_ACCOUNT} is in the component 007 of 6 accounts. It is on 6 cycles"
    )
    browser = page.browser
    assert " → ".join([*RING, RING[0]]) in browser.get_visible_text()
    assert browser.evaluate_script("document.querySelectorAll('#cycles circle').length") == sum(range(7))
    assert browser.evaluate_script("[document.images.length, document.title]") == [0, "roundtrip"]


def test_link_shows_only_the_job_that_it_names(jobs, page, tmp_path):
    complete_job = jobs.check_graph([("a", "b")])["job"]
    deleted_job = open_complete_job(page, jobs.check_graph([("a", "b")]))
    jobs.client.run("delete", deleted_job)
    for job in (deleted_job, complete_job[:-1]):
        page.open_link(job)
        page.wait_for_text(f"There is no job named {job}.")
        assert "Account search" not in page.browser.get_visible_text()

    (tmp_path / "bad.csv").write_text("source,target\na,b\nc\n")
    jobs.expect_rejection(tmp_path / "bad.csv")
    assert jobs.client.run_json("jobs")["jobs"][-1]["state"] == "failed"
    page.open_link("latest")
    page.wait_for_text(f"Account search in {complete_job}")
    # A job that lost its name in a restore is never the latest.
    page.override_status(job="nightly-0123456789abcdef", job_id="0123456789abcdef")
    page.wait_for_text("No job is complete.")


def test_page_states_lengths_and_filters(jobs, page, tmp_path):
    path, excluded_path = tmp_path / "transfers.csv", tmp_path / "excluded.txt"
    path.write_text("source,target,amount,time\na,b,10,2024-05-01\nb,a,10,2024-05-02\n")
    excluded_path.write_text("x\ny\n")
    filters = {
        "min_amount": 5,
        "since": "2024-01-01",
        "until": "2025-01-01",
        "exclude_accounts": excluded_path,
    }
    open_complete_job(page, jobs.run_job(path, min_length=3, **filters))
    page.search_account("a", "It is on no cycle of length 3 to 6.")
    scope = (
        "This job lists cycles of length 3 to 6. Filters: amount at least 5, time from 2024-01-01, "
        "time before 2025-01-01, 2 excluded accounts."
    )
    assert page.browser.get_visible_text().count(scope) == 2
    rows = page.browser.evaluate_script(
        "[...document.querySelectorAll('#lengths tbody tr')].map((row) => row.innerText)"
    )
    assert [" ".join(row.split()) for row in rows[:3]] == ["1 not searched", "2 not searched", "3 0"]


def test_answer_follows_its_job(jobs, page, tmp_path):
    job = create_job_name()
    write_edges(tmp_path / "input/first.csv", [("a", "b")])
    jobs.client.submit_job(job, tmp_path / "input", node_local=True, expect_files=2)
    try:
        page.open_link(job)
        page.wait_for_text(f"{job}: stalled")
        page.wait_for_text(jobs.client.get_status(job)["reason"])
        page.search_account("a", "Not finished")
        write_edges(tmp_path / "second.csv", [("b", "a")]).rename(tmp_path / "input/second.csv")
        page.wait_for_text("It is on 1 cycle")
        # A hidden page does not refresh, so it will not see the name without a job.
        page.browser.evaluate_script(
            "void Object.defineProperty(document, 'hidden', { value: true, configurable: true })"
        )
    finally:
        jobs.client.run("delete", job)
    jobs.client.submit_job(job, tmp_path / "input/first.csv", max_length=4, wait=True)
    page.browser.evaluate_script("delete document.hidden")
    page.wait_for_text("This job lists cycles of length 1 to 4.")
    assert "It is on" not in page.browser.get_visible_text()
    assert page.browser.evaluate_script("document.querySelectorAll('#cycles figure').length") == 0


def test_truncated_answer_is_flagged_partial_until_the_job_completes(jobs, page):
    open_complete_job(page, jobs.check_graph(list(itertools.permutations("abcd", 2))))
    page.override_status(state="running", phase="search", partial=True)
    page.search_account("a", "the job is not finished; so far it is on more than 12 cycles")
    page.override_status()
    page.wait_for_text("It is on more than 12 cycles")
    assert "not finished" not in page.browser.get_visible_text()


def test_progress_never_decreases(jobs, page):
    job = open_complete_job(page, jobs.check_graph([("a", "b")]))
    # The second status of a phase follows a retry or a failover.
    statuses = [
        *(("ingest", 0.69, 0), ("ingest", 0.1, 0), ("scc", 0.11, 0), ("partition", 0.9, 0)),
        *(("search", 0.36, 4), ("search", 0.16, 4), ("search", 0.1, 9)),
    ]
    values = []
    for index, (phase, phase_progress, finished_range_count) in enumerate(statuses):
        page.override_status(
            state="running",
            partial=True,
            reason=f"status {index}",
            phase=phase,
            phase_progress=phase_progress,
            range_count=10 * (phase == "search"),
            finished_range_count=finished_range_count,
        )
        page.wait_for_text(f"status {index}")
        row = f"document.querySelector('a[href=\"#{job}\"]').closest('tr')"
        values.append(page.browser.evaluate_script(f"{row}.querySelector('progress').value"))
    assert values == sorted(values) and values[0] < values[-2] < values[-1] < 1


def test_normalized_search_marks_the_account_and_shows_only_real_transfers(jobs, page, tmp_path):
    ring = ["DE89 3704 0044 0532 0130 00", "gb29nwbk60161331926819", "FR1420041010050500013M02606"]
    path = write_edges(tmp_path / "ibans.csv", list(itertools.pairwise([*ring, ring[0]])))
    job = open_complete_job(page, jobs.run_job(path, ids="normalized"))
    [cycle] = jobs.client.read_answer(job).cycles
    for typed in (*ring, *map(str.swapcase, ring)):
        index = [account.upper() for account in cycle].index(typed.replace(" ", "").upper())
        page.search_account(typed, f"{typed} is in the component")
        caption = page.browser.evaluate_script("document.querySelector('figcaption').textContent")
        assert caption == " → ".join([*cycle[index:], *cycle[: index + 1]])


@pytest.mark.parametrize(
    "token", ["\u201ctoken\u201d", "token\u200b", "x" * 70_000], ids=["quotes", "invisible", "long"]
)
def test_unusable_token_shows_the_form_and_no_old_data(page, token):
    page.browser.evaluate_script(f"sessionStorage.setItem('token', {json.dumps(token)})")
    page.wait_for_text("the token is not valid")
    text = page.browser.get_visible_text()
    assert "API token" in text and page.node.id not in text and "nodes up" not in text


def test_paused_node_is_reported_in_view_and_the_search_is_repeated(private_cluster, tmp_path):
    job = JobRunner(private_cluster.client, tmp_path).check_graph([("a", "b"), ("b", "a")])
    with start_browser(tmp_path / "profile") as browser:
        page = StatusPage(browser, private_cluster)
        page.open_link("")
        browser.submit_text("#token", private_cluster.read_token("read-only"))
        open_complete_job(page, job)
        browser.evaluate_script("void (document.body.style.minHeight = '5000px', scrollTo(0, 3000))")
        page.node.send_signal(signal.SIGSTOP)
        page.wait_for_text("the node does not answer")
        assert browser.evaluate_script("document.getElementById('error').getBoundingClientRect().top") >= 0
        browser.evaluate_script(
            "void (Object.defineProperty(document, 'hidden', { value: true, configurable: true }), "
            "refreshPage())"
        )
        assert "out of date" in browser.get_visible_text()
        # The state in which a search is left by its timeout.
        browser.evaluate_script(
            "void (delete document.hidden, "
            "shownSearch = { account: 'a', job: shownJob, shouldRetry: true, repeatTime: Infinity })"
        )
        page.node.send_signal(signal.SIGCONT)
        page.wait_for_text("It is on 1 cycle")
        assert "out of date" not in browser.get_visible_text()


def test_search_that_times_out_on_a_paused_node_is_repeated(private_cluster, tmp_path):
    job = JobRunner(private_cluster.client, tmp_path).check_graph([("a", "b"), ("b", "a")])
    with start_browser(tmp_path / "profile") as browser:
        page = StatusPage(browser, private_cluster)
        page.open_link("")
        browser.submit_text("#token", private_cluster.read_token("read-only"))
        open_complete_job(page, job)
        page.node.send_signal(signal.SIGSTOP)
        browser.submit_text("#account", "a")
        wait_until(
            lambda: browser.evaluate_script("'shouldRetry' in shownSearch"),
            "the search times out",
            interval_seconds=0.5,
        )
        page.node.send_signal(signal.SIGCONT)
        page.wait_for_text("It is on 1 cycle")


def test_failed_search_is_repeated_when_another_node_returns(private_cluster, tmp_path):
    job = JobRunner(private_cluster.client, tmp_path).check_graph([("a", "b"), ("b", "a")])
    with start_browser(tmp_path / "profile") as browser:
        page = StatusPage(browser, private_cluster)
        nodes = private_cluster.list_nodes()
        other_node = next(node for node in nodes if not node.is_coordinator and node.id != page.node.id)
        other_node.send_signal(signal.SIGSTOP)
        page.open_link("")
        browser.submit_text("#token", private_cluster.read_token("read-only"))
        open_complete_job(page, job)
        page.wait_for_text(f"{len(nodes) - 1} of {len(nodes)} nodes up")
        # The state in which a search is left by its timeout.
        browser.evaluate_script(
            "void (shownSearch = { account: 'a', job: shownJob, shouldRetry: true, repeatTime: Infinity })"
        )
        other_node.send_signal(signal.SIGCONT)
        page.wait_for_text("It is on 1 cycle")


def test_error_of_a_later_job_is_not_shown_with_the_earlier_one(jobs, page, tmp_path):
    job = open_complete_job(page, jobs.check_graph([("a", "b"), ("b", "a")]))
    page.browser.evaluate_script(
        "void Object.defineProperty(document, 'hidden', { value: true, configurable: true })"
    )
    jobs.client.run("delete", job)
    jobs.client.submit_job(job, write_edges(tmp_path / "later.csv", [("x", "y")]), wait=True)
    # WebDriver waits for the promise.
    page.browser.evaluate_script("searchAccount('a')")
    assert "Unknown account" not in page.browser.get_visible_text()


def test_layout_with_a_long_name_and_a_long_cycle(jobs, page, tmp_path):
    ring = [f"DE{index:020}" for index in range(16)]
    job = create_job_name().ljust(128, "x")
    path = write_edges(tmp_path / "ring.csv", list(itertools.pairwise([*ring, ring[0]])))
    open_complete_job(page, jobs.client.submit_job(job, path, max_length=16, wait=True))
    page.wait_for_text("senders and recipients inside their component")
    page.search_account(ring[0], "It is on 1 cycle")
    evaluate = page.browser.evaluate_script
    assert evaluate("getElement('jobs').scrollWidth <= getElement('jobs').clientWidth")
    boxes = evaluate(
        "[...document.querySelectorAll('#cycles text')].map((text) => text.getBoundingClientRect())"
    )
    assert len(boxes) == len(ring)
    for first, second in itertools.combinations(boxes, 2):
        assert (
            first["right"] <= second["left"]
            or second["right"] <= first["left"]
            or first["bottom"] <= second["top"]
            or second["bottom"] <= first["top"]
        )
    evaluate(f"document.querySelector('a[href=\"#{job}\"]').focus()")
    page.override_status(cycle_count=12345)
    page.wait_for_text("12,345")
    assert evaluate("document.activeElement.textContent") == job
