"""An investigator's questions on the status page."""

import itertools
import re
import zipfile
from urllib.parse import quote
from xml.etree import ElementTree

from tests.cluster.interface.status_page import needs_browser, open_complete_job
from tests.cluster.jobs import create_job_name
from tests.cluster.questions import get_cycle_key
from tests.harness.browser import TAB_KEY
from tests.harness.client import parse_csv
from tests.harness.graphs import write_edges
from tests.harness.waiting import wait_until

pytestmark = needs_browser

# 15 cycles pass through each of them.
ACCOUNTS = ["007", "=1+1", "口座/a#b%20", "_x0041_<&\x01"]
PAYMENTS = """\
id,src,dst,time,amount
001,z,007,2026-01-01T10:00:00Z,13.00
002,007,y,2026-01-01T11:00:00Z,12.50
003,y,z,2026-01-01T12:00:00Z,12
004,p,q,2026-01-05T10:00:00Z,7
005,q,p,2026-01-05T11:00:00Z,7
"""


def click_button(page, section_id, label):
    page.click_element(f"//section[@id='{section_id}']//button[starts-with(., '{label}')]")


def download_workbook(page, section_id, directory):
    """Return the name of the file, and its rows. A cell is a string only if the workbook types it as text."""
    page.browser.send_devtools_command(
        "Browser.setDownloadBehavior", behavior="allow", downloadPath=str(directory)
    )
    click_button(page, section_id, "Download")
    [path] = wait_until(
        lambda: [path for path in directory.glob("*.xlsx") if zipfile.is_zipfile(path)], "the file is saved"
    )
    with zipfile.ZipFile(path) as archive:
        parts = {name: ElementTree.fromstring(archive.read(name)) for name in archive.namelist()}

    def read_cell(cell):
        if cell.get("t") != "inlineStr":
            return int(cell.findtext("{*}v"))
        return re.sub(r"_x([0-9A-F]{4})_", lambda match: chr(int(match[1], 16)), cell.findtext("{*}is/{*}t"))

    rows = parts["xl/worksheets/sheet1.xml"].iterfind("{*}sheetData/{*}row")
    return path.name, [[read_cell(cell) for cell in row] for row in rows]


def run_complete_graph(jobs, page, **options):
    path = write_edges(jobs.directory / "edges.csv", itertools.permutations(ACCOUNTS, 2))
    return open_complete_job(page, jobs.run_job(path, ids="exact", max_length=4, **options))


def test_cycles_come_shortest_first_in_pages_and_download_as_text(jobs, page, tmp_path):
    job = run_complete_graph(jobs, page)
    cycles = sorted(
        (cycle for cycle in jobs.client.read_answer(job).cycles if "007" in cycle), key=get_cycle_key
    )
    captions = [" → ".join([*cycle, "007"]) for cycle in cycles]
    page.search_account(
        "007", "It is on 15 cycles of length 1 to 4: 3 of length 2; 6 of length 3; 6 of length 4."
    )
    for label, text, expected in [
        ("Next", "13 to 15 of 15", captions[12:]),
        ("Previous", "1 to 12 of 15", captions[:12]),
    ]:
        click_button(page, "search", label)
        page.wait_for_text(text)
        page.wait_for_elements("#cycles figcaption", expected)
        page.wait_for_elements("#search-pager button:disabled", [label])
    name, rows = download_workbook(page, "search", tmp_path / "downloads")
    assert name == f"{job}-007.xlsx"
    assert rows == [
        ["length", *(f"account_{index}" for index in (1, 2, 3, 4))],
        *([len(cycle), *cycle] for cycle in cycles),
    ]
    page.wait_for_text("The file has 15 cycles.")


def test_link_holds_the_job_and_the_account(jobs, page):
    job = run_complete_graph(jobs, page)
    browser, account = page.browser, ACCOUNTS[2]
    page.search_account(account, f"{account} is in the component")
    assert browser.evaluate_script("location.hash") == f"#{job}/{quote(account, safe='')}"
    page.wait_for_elements("#top-accounts a", sorted(ACCOUNTS, key=lambda id: len(id.encode())))
    page.wait_for_elements("#top-accounts td + td", ["15"] * 4)
    page.click_element("//div[@id='top-accounts']//a[.='=1+1']")
    page.wait_for_text("=1+1 is in the component")
    for command in ("/back", "/refresh"):
        browser.send_command(command, {})
        page.wait_for_text(f"{account} is in the component")
        assert browser.evaluate_script("getElement('account').value") == account
    browser.send_command("/back", {})
    page.wait_for_text("is in the component", is_visible=False)


def test_newer_job_leaves_the_answer_and_offers_its_own(jobs, page):
    job = jobs.check_graph([("a", "b"), ("b", "a")])["job"]
    page.open_link("latest/a")
    page.wait_for_text("It is on 1 cycle")
    newer_job = jobs.check_graph([("a", "b")])["job"]
    page.wait_for_text(f"A newer job is complete. This answer is still from {job}.")
    assert "It is on 1 cycle" in page.browser.get_visible_text()
    page.click_element(f"//a[.='Search in {newer_job}']")
    page.wait_for_text("It is on no cycle")
    assert "A newer job" not in page.browser.get_visible_text()


def test_time_ordered_job_shows_its_rings_and_their_transfers(jobs, page, tmp_path):
    (tmp_path / "payments.csv").write_text(PAYMENTS)
    job = open_complete_job(page, jobs.run_job(tmp_path / "payments.csv", time_ordered=True, id_column="id"))
    page.wait_for_text("The job has found 2 rings of length 1 to 6: 1 of length 2; 1 of length 3.")
    page.wait_for_elements("#ring-cycles figcaption", ["p → q → p", "z → 007 → y → z"])
    _, rows = download_workbook(page, "rings", tmp_path / "downloads")
    header, *hops = parse_csv(jobs.client.run("cycles", job, "--transfers").stdout)
    assert rows[0] == header and sorted(rows[1:]) == sorted([hop[0], int(hop[1]), *hop[2:]] for hop in hops)
    page.browser.submit_text("#closed-since", "2026-01-02")
    page.wait_for_text("closed since 2026-01-02, 1 ring")
    page.browser.submit_text("#closed-since", "yesterday")
    page.wait_for_text("Error: “closed since”")

    page.search_account("007", "It is on 1 cycle")
    page.wait_for_elements("#cycles figcaption", ["007 → y → z → 007"])
    payments = (line.split(",") for line in PAYMENTS.splitlines()[1:4])
    page.wait_for_elements(
        "#cycles td", [text for hop, fields in enumerate(payments, 1) for text in (str(hop), *fields)]
    )


def test_messages_name_no_option_and_show_an_id_as_it_is(jobs, page):
    run_complete_graph(jobs, page, count_only=True)
    page.search_account("счёт\u00a0№1", "Unknown account: счёт\u00a0№1 is on no transfer")
    page.search_account("007", "this job stores no cycles")
    assert "--" not in page.browser.get_visible_text()


def test_reasons_and_warnings_name_no_option(jobs, page, tmp_path):
    path = write_edges(tmp_path / "edges.csv", [("счёт; --ids", "a"), ("счёт;\u00a0--ids", "b")])
    assert "--ids normalized" in jobs.expect_rejection(path)
    page.open_link(jobs.client.run_json("jobs")["jobs"][-1]["job"])
    page.wait_for_text('"счёт; --ids" and "счёт;\\u00a0--ids"')
    assert "--" not in page.browser.get_visible_text().replace('--ids"', "")
    page.override_status(
        reason="/a--b.csv: line 5 (bad rows: 1; --max-rejected-rows allows 0); 3 copies (see --manifest)",
        warnings=["IDs of --exclude-accounts that matched no row: 2; pass --ids exact; they are kept"],
    )
    page.wait_for_elements("#reason", ["/a--b.csv: line 5 (bad rows: 1); 3 copies (see “manifest”)"])
    page.wait_for_elements(
        "#warnings td", ["IDs of “exclude accounts” that matched no row: 2; they are kept"]
    )


def test_incomplete_job_offers_the_latest_of_its_series(jobs, page, tmp_path):
    series = create_job_name()
    job = jobs.check_graph([("a", "b"), ("b", "a")], series=series)["job"]
    jobs.check_graph([("a", "b")])
    (tmp_path / "bad.csv").write_text("source,target\na,b\nc\n")
    jobs.expect_rejection(tmp_path / "bad.csv", series=series)
    page.open_link(jobs.client.run_json("jobs")["jobs"][-1]["job"] + "/a")
    page.click_element(f"//p[starts-with(., 'This job is not complete.')]/a[.='Search in {job}']")
    page.wait_for_text("It is on 1 cycle")
    page.open_link(f"latest:{series}")
    page.wait_for_text(f"Account search in {job}")
    page.override_status(finished_at="2001-02-03T12:00:00Z")
    page.wait_for_text("days ago.")


def test_search_is_first_in_the_tab_order_and_the_page_fits_a_phone(jobs, page, tmp_path):
    iban = "DE89370400440532013000"
    (tmp_path / "payments.csv").write_text(PAYMENTS.replace("007", iban))
    job = jobs.run_job(tmp_path / "payments.csv", time_ordered=True, id_column="id")["job"]
    browser = page.browser
    browser.send_devtools_command(
        "Emulation.setDeviceMetricsOverride", width=360, height=3000, deviceScaleFactor=1, mobile=True
    )
    page.open_link(f"{job}/{iban}")
    browser.send_command("/refresh", {})
    page.wait_for_text("It is on 1 cycle")
    page.wait_for_text("2 rings")
    browser.press_key(TAB_KEY)
    assert browser.evaluate_script("document.activeElement.id") == "account"
    assert browser.evaluate_script("document.documentElement.scrollWidth") == 360
    assert not browser.evaluate_script(
        "[...document.querySelectorAll('section, figure')].some((box) => box.scrollWidth > box.clientWidth)"
    )
