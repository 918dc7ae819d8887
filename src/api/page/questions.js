// The account search, the rings of a time-ordered job, and the accounts with the most cycles.
// A search may read every segment, so it is repeated only after this multiple of its duration.
const SEARCH_BACKOFF_FACTOR = 10;
const OUTAGE_RETRY_MILLISECONDS_MAX = 10000;
// A question that reads more bytes of segments than this waits for a click.
const UNASKED_SCAN_BYTES_MAX = 200 * 2 ** 20;
const TOP_ACCOUNT_COUNT = 10;

let shownSearch = null;  // { account, job: shownJob at its start, cursors, isPending, shouldRetry, repeatTime }
let searchedLink = null;  // the link for which the search was last started or cleared
let shownRings = null;  // { job }
let shownTopAccounts = null;  // { job }

const hasSameResults = (job, other) => job.job_id === other?.job_id && job.partial === other.partial;

function clearSearch(message) {
  shownSearch = null;
  showText("search-result", message);
  showText("search-scope", "");
  showNotice("search-notice");
  clearCyclePage("cycles", "search-pager");
}

// Offers the newest complete job of the shown job's series, if that is newer or the shown job is not complete.
function showOtherJob() {
  const series = shownJob?.specification.series;
  const otherJob = shownJob && listedJobs.find((job) => job.state === "complete" && job.specification.series === series);
  const isNewer = shownSearch && listedJobs.indexOf(otherJob) < listedJobs.indexOf(shownJob);
  showNotice("other-job", ...otherJob && (isNewer || shownJob.partial) ? [
    isNewer ? `A newer job is complete. This answer is still from ${shownJob.job}. ` : "This job is not complete. ",
    createElement("a", { href: formatLink(otherJob.job, shownSearch?.account) }, `Search in ${otherJob.job}`),
  ] : []);
}

// An answer belongs to one job ID, and to what that job had committed.
function refreshSearch() {
  if (shownJob && searchedLink !== location.hash) {
    const { account } = parseLink();
    if (account) pinLink();
    searchedLink = location.hash;
    getElement("account").value = account;
    account ? startSearch(account) : clearSearch("");
  }
  if (shownSearch && shownSearch.job.job_id !== shownJob?.job_id) {
    const { account, job } = shownSearch;
    clearSearch("");
    showNotice("search-notice", "The answer for ", createAccount(account), ` was removed, because its job ${job.job} was ` +
               "deleted. Search again to get the answer of the job that has this name now.");
  }
  showOtherJob();
  if (!shownSearch) return;
  const { account, job, cursors, isPending, shouldRetry, repeatTime } = shownSearch;
  const hasProgressed = job.phase !== shownJob.phase || job.finished_range_count !== shownJob.finished_range_count;
  if (job.partial && !shownJob.partial) {
    startSearch(account);
    showNotice("search-notice", "The job has completed, so the search was repeated.");
  } else if (!isPending && performance.now() >= repeatTime && (shouldRetry || (hasProgressed && cursors.length === 1))) {
    searchAccount(account, cursors);
    if (hasProgressed) showNotice("search-notice", `The job has progressed, so the search was repeated at ${new Date().toLocaleTimeString()}.`);
  }
}

function startSearch(account) {
  clearSearch("Searching…");
  searchAccount(account);
}

function describeSearchError(error, account) {
  if (error.code !== "unknown_account") return describeError(error);
  return createElement("span", { class: "warning" }, "Unknown account: ", createAccount(account),
                       " is on no transfer that this job has kept.");
}

async function searchAccount(account, cursors = [""]) {
  const [job, startTime] = [shownJob, performance.now()];
  const search = shownSearch = { account, job, cursors, isPending: true, hasSpannedOutage: !getElement("error").hidden };
  const message = [];
  let answer;
  let isUnavailable = false;
  try {
    const [row] = await fetchJson(`${getJobPath(job.job)}/component?${new URLSearchParams({ account })}`);
    message.push(createAccount(account), " is in the component ", createAccount(row.component),
                 ` of ${formatQuantity(row.component_size, "account")}. `);
    if (job.specification.count_only) throw Object.assign(new Error("this job stores no cycles."), { code: "count_only" });
    answer = await fetchCycles(job, { account, limit: PAGE_CYCLE_COUNT, cursor: cursors.at(-1) });
    message.push(`${answer.isPartial ? "Partial result: the job is not finished; so far it" : "It"} is on `,
                 ...describeTotal(job, answer, "cycle"));
  } catch (error) {
    // The code of a timeout is a number.
    const isApiError = typeof error.code === "string";
    isUnavailable = error.code === "unavailable";
    search.shouldRetry = !isApiError || isUnavailable;
    // An error has no job ID, and it or the component may be of a later job of this name.
    const status = isApiError && await fetchJson(getJobPath(job.job)).catch(() => null);
    if (status && status.job_id !== job.job_id) return refreshPage();
    if (!status) [search.shouldRetry, message.length] = [true, 0];
    message.push(describeSearchError(error, account), search.shouldRetry ? " The search will be repeated." : "");
  }
  if (search !== shownSearch) return;
  search.isPending = false;
  // The duration of a search that failed in an outage says nothing about its cost.
  const delay = (SEARCH_BACKOFF_FACTOR - 1) * (performance.now() - startTime);
  search.repeatTime = search.shouldRetry && search.hasSpannedOutage ? 0
    : performance.now() + (isUnavailable ? Math.min(delay, OUTAGE_RETRY_MILLISECONDS_MAX) : delay);
  showText("search-scope", describeScope(job));
  getElement("search-result").replaceChildren(...message);
  if (!answer) return clearCyclePage("cycles", "search-pager");
  showCyclePage({ listId: "cycles", pagerId: "search-pager", job, parameters: { account }, answer, cursors,
                  openPage: (pageCursors) => searchAccount(account, pageCursors) });
}

function refreshRings() {
  const hasRings = Boolean(shownJob?.specification.time_ordered && !shownJob.specification.count_only);
  getElement("rings").hidden = !hasRings;
  if (!hasRings || hasSameResults(shownJob, shownRings?.job)) return;
  if (shownJob.job_id !== shownRings?.job.job_id) getElement("closed-since").value = "";
  shownRings = { job: shownJob };
  showText("rings-title", `Rings of ${shownJob.job}`);
  showText("rings-result", "");
  clearCyclePage("ring-cycles", "rings-pager");
  if (!shownJob.partial && shownJob.segment_bytes <= UNASKED_SCAN_BYTES_MAX) showRings();
}

async function showRings(cursors = [""], closedSince = getElement("closed-since").value.trim()) {
  const job = shownJob;
  const rings = shownRings = { job };
  const parameters = { sorted: true, ...closedSince && { closed_since: closedSince } };
  showText("rings-result", "Reading…");
  const answer = await fetchCycles(job, { ...parameters, limit: PAGE_CYCLE_COUNT, cursor: cursors.at(-1) }).catch((error) => ({ error }));
  if (rings !== shownRings) return;
  if (answer.error) {
    getElement("rings-result").replaceChildren(describeError(answer.error));
    return clearCyclePage("ring-cycles", "rings-pager");
  }
  getElement("rings-result").replaceChildren(
    `${answer.isPartial ? "Partial result: the job is not finished; so far it" : "The job"} has found` +
    `${closedSince && `, closed since ${closedSince},`} `, ...describeTotal(job, answer, "ring"));
  const openPage = (pageCursors) => {
    pinLink();
    showRings(pageCursors, closedSince);
  };
  showCyclePage({ listId: "ring-cycles", pagerId: "rings-pager", job, parameters, answer, cursors, openPage });
}

async function refreshTopAccounts() {
  const job = shownJob;
  getElement("top-column").hidden = !job?.cycle_count || job.specification.count_only;
  if (getElement("top-column").hidden || hasSameResults(job, shownTopAccounts?.job)) return;
  const topAccounts = shownTopAccounts = { job };
  showText("top-title", "Accounts with the most cycles");
  showText("top-result", "");
  getElement("top-accounts").replaceChildren();
  getElement("top-button").hidden = false;
  const hasIndex = async () => {
    const response = await fetchResponse(`${getJobPath(job.job)}/accounts?top=0`, "HEAD").catch(() => null);
    return response?.headers.get("Roundtrip-Indexed") === "true";
  };
  const isQuick = !job.partial && (job.segment_bytes <= UNASKED_SCAN_BYTES_MAX || await hasIndex());
  if (isQuick && topAccounts === shownTopAccounts) showTopAccounts();
}

async function showTopAccounts() {
  const job = shownJob;
  const topAccounts = shownTopAccounts = { job };
  getElement("top-button").hidden = true;
  showText("top-result", "Counting…");
  const answer = await fetchRows(job, "accounts", { top: TOP_ACCOUNT_COUNT }).catch((error) => ({ error }));
  if (topAccounts !== shownTopAccounts) return;
  getElement("top-button").hidden = !answer.error && !answer.isPartial;
  getElement("top-result").replaceChildren(answer.error ? describeError(answer.error)
    : answer.isPartial ? `Partial result, counted at ${new Date().toLocaleTimeString()}.` : "");
  if (answer.error) return;
  showTable("top-accounts", ["Account", "Cycles"],
            answer.rows.map((row) => [createAccountLink(job, row.account), formatCount(row.cycle_count)]));
}
