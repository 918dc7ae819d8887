"""The jobs, the nodes and the life of a search on the status page."""

import itertools
import json
import signal

import pytest

from tests.cluster.interface.status_page import needs_browser, open_complete_job, open_status_page
from tests.cluster.jobs import JobRunner, create_job_name
from tests.harness.graphs import write_edges

pytestmark = needs_browser

MARKUP_ACCOUNT = '<img src=x onerror="document.title=1">'
RING = [MARKUP_ACCOUNT, "007", "DE89370400440532013000", "=1+1", "a,b", "&amp;"]
# Sets the state in which a search is left by its timeout.
TIMED_OUT_SEARCH_SCRIPT = (
    "void (shownSearch = { account: 'a', job: shownJob, shouldRetry: true, repeatTime: Infinity })"
)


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
        page.wait_for_text("found 1 of 2 distinct files")
        page.search_account("a", "Not finished")
        write_edges(tmp_path / "second.csv", [("b", "a")]).rename(tmp_path / "input/second.csv")
        page.wait_for_text("It is on 1 cycle")
        # The page must not see the name without a job.
        page.pause_refresh()
    finally:
        jobs.client.run("delete", job)
    jobs.client.submit_job(job, tmp_path / "input/first.csv", max_length=4, wait=True)
    page.resume_refresh()
    page.wait_for_text("This job lists cycles of length 1 to 4.")
    assert "It is on" not in page.browser.get_visible_text()
    assert (
        f"The answer for a was removed, because its job {job} was deleted." in page.browser.get_visible_text()
    )
    assert page.browser.evaluate_script("document.querySelectorAll('#cycles figure').length") == 0


def test_answer_is_flagged_partial_until_the_job_completes(jobs, page):
    open_complete_job(page, jobs.check_graph(list(itertools.permutations("abcd", 2))))
    page.override_status(state="running", phase="search", partial=True)
    page.search_account("a", "the job is not finished; so far it is on 15 cycles")
    page.override_status()
    page.wait_for_text("It is on 15 cycles")
    page.wait_for_text("The job has completed, so the search was repeated.")
    assert "not finished" not in page.browser.get_visible_text()


def test_stalled_job_shows_no_time_to_go(jobs, page):
    open_complete_job(page, jobs.check_graph([("a", "b"), ("b", "a")]))
    page.override_status(state="running", partial=True)
    page.wait_for_text("to go")
    page.override_status(state="stalled", partial=True, reason="a node is down")
    page.wait_for_text("a node is down")
    text = page.browser.get_visible_text()
    assert "Estimate" in text and "to go" not in text


def test_job_list_has_a_filter_and_marks_the_selection(jobs, page):
    selected_job, other_job = (jobs.check_graph([("a", "b")])["job"] for _ in range(2))
    open_complete_job(page, {"job": selected_job})
    page.wait_for_elements("#jobs [aria-current]", [selected_job])
    page.click_element("//button[.='Other jobs']")
    assert page.browser.evaluate_script("document.activeElement.id") == "job-filter"
    page.browser.submit_text("#job-filter", f"{other_job[-8:].upper()} complete")
    page.wait_for_elements("#jobs a", [other_job])
    page.browser.submit_text("#job-filter", f"{other_job} failed")
    page.wait_for_text("No job matches the filter.")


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
        page.wait_for_elements("figcaption", [" → ".join([*cycle[index:], *cycle[: index + 1]])])


@pytest.mark.parametrize(
    "token", ["\u201ctoken\u201d", "token\u200b", "x" * 70_000], ids=["quotes", "invisible", "long"]
)
def test_unusable_token_shows_the_form_and_no_old_data(page, token):
    page.browser.evaluate_script(f"sessionStorage.setItem('token', {json.dumps(token)})")
    page.wait_for_text("the token is not valid")
    text = page.browser.get_visible_text()
    assert "API token" in text and page.node.id not in text and "nodes up" not in text


@pytest.fixture
def private_page(private_cluster, tmp_path):
    """The page of a job with the cycle a, b, on a cluster that may have faults."""
    status = JobRunner(private_cluster.client, tmp_path).check_graph([("a", "b"), ("b", "a")])
    with open_status_page(private_cluster, tmp_path) as page:
        open_complete_job(page, status)
        yield page


def test_paused_node_is_reported_in_view_and_the_search_is_repeated(private_page):
    page, browser = private_page, private_page.browser
    browser.evaluate_script("void (document.body.style.minHeight = '5000px', scrollTo(0, 3000))")
    page.node.send_signal(signal.SIGSTOP)
    # No refresh in progress can then remove the notice.
    browser.evaluate_script("void refreshPage()")
    page.wait_for_text("the node does not answer. It is from ")
    page.wait_for_text(" ago.")
    assert browser.evaluate_script("document.getElementById('error').getBoundingClientRect().top") >= 0
    page.pause_refresh()
    assert "out of date" in browser.get_visible_text()
    browser.evaluate_script(TIMED_OUT_SEARCH_SCRIPT)
    page.resume_refresh()
    page.node.send_signal(signal.SIGCONT)
    page.wait_for_text("It is on 1 cycle")
    page.wait_for_text("out of date", is_visible=False)


def test_search_that_times_out_on_a_paused_node_is_repeated(private_page):
    page, browser = private_page, private_page.browser
    page.node.send_signal(signal.SIGSTOP)
    # The test decides when the requests time out.
    browser.evaluate_script(
        "void (window.controller = new AbortController(), "
        "AbortSignal.timeout = () => controller.signal, refreshPage())"
    )
    page.search_account("a", "Searching")
    page.wait_for_text("out of date")
    browser.evaluate_script(
        "void (controller.abort(new DOMException('timed out', 'TimeoutError')), "
        "controller = new AbortController())"
    )
    page.wait_for_text("The search will be repeated.")
    page.node.send_signal(signal.SIGCONT)
    page.wait_for_text("It is on 1 cycle")


def test_failed_search_is_repeated_when_another_node_returns(private_cluster, private_page):
    page, nodes = private_page, private_cluster.list_nodes()
    other_node = next(node for node in nodes if not node.is_coordinator and node.id != page.node.id)
    other_node.send_signal(signal.SIGSTOP)
    row_pattern = json.dumps(other_node.id + r"\s+down\s+\w+\s+it ")
    page.wait_for_value(f"RegExp({row_pattern}).test(getElement('nodes').innerText)", True)
    page.wait_for_text(f"{len(nodes) - 1} of {len(nodes)} nodes up")
    page.browser.evaluate_script(TIMED_OUT_SEARCH_SCRIPT)
    other_node.send_signal(signal.SIGCONT)
    page.wait_for_text("It is on 1 cycle")


def test_error_of_a_later_job_is_not_shown_with_the_earlier_one(jobs, page, tmp_path):
    job = open_complete_job(page, jobs.check_graph([("a", "b"), ("b", "a")]))
    page.pause_refresh()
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
