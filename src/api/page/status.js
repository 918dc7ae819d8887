// The jobs and the nodes.
const HEAVY_ACCOUNT_COUNT_MAX = 6;
const PROGRESS_AT_PHASE_START = { ingest: 0, scc: 0.15, partition: 0.2, search: 0.35, done: 1 };
const FILTER_LABELS = {
  min_amount: "amount at least", since: "time from", until: "time before", max_span: "span at most",
  max_hop_gap: "hop gap at most", min_hop_ratio: "hop ratio at least", max_hop_ratio: "hop ratio at most",
};

let listedJobs = [];  // the elements of /v1/jobs, newest first
let shownJob;  // one of those
let shownUpCount = Infinity;

const getPhaseIndex = (phase) => Object.keys(PROGRESS_AT_PHASE_START).indexOf(phase);
const hasSearched = (job) => getPhaseIndex(job.phase) >= getPhaseIndex("search");

// Counts only committed work, which no retry or failover undoes. `phase_progress` restarts with each attempt.
function computeProgress(job) {
  const start = PROGRESS_AT_PHASE_START[job.phase];
  return start + (1 - start) * job.finished_range_count / (job.range_count || 1);
}

function describePhase(job) {
  const hasAttempt = job.state === "running" && job.phase !== "search";
  return hasAttempt ? `${job.phase} (attempt at ${Math.round(100 * job.phase_progress)}%)` : job.phase;
}

function describeLengths(job) {
  return job.min_length === job.max_length ? `${job.max_length}` : `${job.min_length} to ${job.max_length}`;
}

function describeScope(job) {
  const filters = Object.entries(FILTER_LABELS).filter(([key]) => key in job.specification)
    .map(([key, label]) => `${label} ${job.specification[key]}`);
  if (job.excluded_account_count) filters.push(formatQuantity(job.excluded_account_count, "excluded account"));
  if (job.through_account_count) filters.push(`only through ${formatQuantity(job.through_account_count, "listed account")}`);
  if (job.rows.rejected) filters.push(formatQuantity(job.rows.rejected, "rejected row"));
  const kind = job.specification.time_ordered ? "time-ordered cycles" : "cycles";
  return `This job ${job.specification.count_only ? "only counts" : "lists"} ${kind} of length ${describeLengths(job)}. ` +
         `Filters: ${filters.join(", ") || "none"}.`;
}

// The age is in whole minutes or more, because each change of the text clears the user's selection.
function describeCompletion(job) {
  if (job.partial || !job.finished_at) return "";
  const seconds = (Date.now() - new Date(job.finished_at)) / 1000;
  return `The job completed on ${formatTime(job.finished_at)}${seconds < 120 ? "" : `, ${formatDuration(seconds)} ago`}.`;
}

function createJobLink(job) {
  const link = createElement("a", { href: formatLink(job.job), ...job === shownJob && { "aria-current": "true" } }, job.job);
  const { series, priority } = job.specification;
  const details = [series && `series ${series}`, priority && `priority ${priority}`].filter(Boolean).join(", ");
  return createElement("td", {}, link, details && createElement("div", { class: "muted" }, details));
}

function showJobs() {
  const words = getElement("job-filter").value.toLowerCase().split(" ");
  const jobs = listedJobs.filter((job) =>
    words.every((word) => `${job.job} ${job.specification.series ?? ""} ${job.state}`.toLowerCase().includes(word)));
  if (jobs.length === 0) return showText("jobs", listedJobs.length ? "No job matches the filter." : "No job has been submitted.");
  showTable("jobs", ["Job", "State", "Phase", "Progress", "Ranges", "Lengths", "Cycles", "Submitted"], jobs.map((job) => [
    createJobLink(job), createState(job.state), describePhase(job),
    createBar(computeProgress(job), 1),
    hasSearched(job) ? `${formatCount(job.finished_range_count)} of ${formatCount(job.range_count)}` : "", describeLengths(job),
    hasSearched(job) ? formatCount(job.cycle_count) + (job.partial ? " (partial)" : "") : "", formatTime(job.submitted_at),
  ]));
}

function listFacts(job) {
  const phaseIndex = getPhaseIndex(job.phase);
  const facts = [
    ["Rows", phaseIndex > 0 && `${formatCount(job.rows.read)} read, ${formatCount(job.rows.filtered)} filtered, ` +
             `${formatCount(job.rows.rejected)} rejected`],
    ["Graph", phaseIndex > 0 && `${formatCount(job.account_count)} accounts, ${formatCount(job.edge_count)} edges`],
    ["Components", phaseIndex > 1 && `${formatCount(job.component_count)}, largest ${formatCount(job.largest_component_size)}`],
    ["Partitions", phaseIndex > 2 && formatCount(job.partition_count)],
    ["Time", Object.entries(job.phase_seconds).filter(([phase]) => getPhaseIndex(phase) <= phaseIndex)
      .map(([phase, time]) => `${phase} ${formatDuration(time)}`).join(", ")],
    ["Cost", `${formatSize(job.network_bytes)} sent, ${formatSize(job.segment_bytes)} stored per copy`],
  ];
  if (job.estimate && ["running", "stalled"].includes(job.state)) {
    facts.unshift(["Estimate", `${formatCount(job.estimate.cycle_count)} cycles, ${formatSize(job.estimate.segment_bytes)}` +
                               (job.state === "running" ? `, ${formatDuration(job.estimate.remaining_seconds)} to go` : "") +
                               (job.estimate.measured ? "" : " (from the degrees alone; may be far off)")]);
  }
  return facts.filter(([, value]) => value).map(([name, value]) => [createElement("span", { class: "muted" }, name), value]);
}

// What `latest` or, with a `series`, `latest:SERIES` means in the API.
function findLatestJob(series) {
  return listedJobs.find((job) => job.state === "complete" && !job.job.endsWith(job.job_id) &&
                                  (series === undefined || job.specification.series === series));
}

// A link shows the job that it names or none.
function showLinkedJob() {
  const { name } = parseLink();
  const [latestName, series] = name.match(/^latest(?::(.*))?$/) ?? [];
  const job = name === "" ? listedJobs.find(({ state }) => state !== "queued") ?? listedJobs[0]
    : latestName ? findLatestJob(series) : listedJobs.find((entry) => entry.job === name);
  const cause = latestName ? `No job${series === undefined ? "" : ` of the series ${series}`} is complete.`
                           : `There is no job named ${name}.`;
  showNotice("missing-job", ...job || name === "" ? [] : [cause]);
  showJob(job);
}

// Replaces a link such as #latest with the shown job's name, so that no later job replaces an answer.
function pinLink() {
  history.replaceState(null, "", formatLink(shownJob.job, parseLink().account));
}

function showJob(job) {
  shownJob = job;
  refreshSearch();
  refreshRings();
  refreshTopAccounts();
  getElement("job").hidden = getElement("search").hidden = !job;
  if (!job) return;
  getElement("job-title").replaceChildren(`${job.job}: `, createState(job.state), job.partial ? ` in ${job.phase}` : "");
  showText("scope", describeScope(job));
  getElement("search-title").textContent = `Account search in ${job.job}`;
  showText("job-age", describeCompletion(job));
  showText("reason", rewriteMessage(job.reason));
  Object.assign(getElement("reason"), { className: job.state, hidden: !job.reason });
  const warnings = [...job.warnings, ...job.rejected_examples.map((example) => `rejected: ${example}`)];
  getElement("warnings").hidden = warnings.length === 0;
  showTable("warnings", [], warnings.map((warning) => [rewriteMessage(warning)]));
  showTable("facts", [], listFacts(job));
  getElement("lengths-column").hidden = !hasSearched(job);
  getElement("lengths-title").textContent = `Cycles by length${job.partial ? " (finished ranges only)" : ""}, logarithmic scale`;
  const logarithmMax = Math.log1p(Math.max(...job.cycle_count_by_length));
  showTable("lengths", [], job.cycle_count_by_length.map((count, index) =>
    index + 1 < job.min_length ? [index + 1, createElement("span", { class: "muted" }, "not searched"), ""]
                               : [index + 1, createBar(Math.log1p(count), logarithmMax), formatCount(count)]));
  const heaviest = (job.estimate?.heaviest_accounts ?? [])
    .toSorted((left, right) => right.in_degree * right.out_degree - left.in_degree * left.out_degree)
    .slice(0, HEAVY_ACCOUNT_COUNT_MAX);
  getElement("heaviest-column").hidden = heaviest.length === 0;
  showTable("heaviest", ["Account", "Senders", "Recipients"], heaviest.map((entry) =>
    [createAccountLink(job, entry.account), formatCount(entry.in_degree), formatCount(entry.out_degree)]));
}

const describeOutage = (node) =>
  rewriteMessage(node.disk_fault ?? node.warning ?? "it sends no heartbeats: it is stopped or cut off");

function showNodes(cluster) {
  const upCount = cluster.nodes.filter((node) => node.state === "up").length;
  // A node that has returned may have the blob that the search needs.
  if (upCount > shownUpCount && shownSearch) {
    shownSearch.hasSpannedOutage = true;
    if (shownSearch.shouldRetry) shownSearch.repeatTime = 0;
  }
  shownUpCount = upCount;
  getElement("summary").className = cluster.nodes.some((node) => node.state === "down") ? "warning" : "muted";
  getElement("summary").textContent = `${upCount} of ${cluster.nodes.length} nodes up, coordinator ${cluster.coordinator}` +
    (cluster.under_replicated_blob_count ? `, ${formatCount(cluster.under_replicated_blob_count)} blobs await repair` : "") +
    (cluster.unreachable_blob_count ? `, ${formatCount(cluster.unreachable_blob_count)} blobs unreachable` : "");
  const nodes = cluster.nodes.toSorted((left, right) => (left.state === "up") - (right.state === "up"));
  showTable("nodes", ["Node", "State", "Role", "CPU", "", "Memory", "Stored", "Free disk"], nodes.map((node) => [
    node.id, createState(node.state), node.coordinator ? "coordinator" : node.metadata_member ? "seed" : "worker",
    ...(node.state === "down" ? [createElement("td", { colspan: 5, class: "down" }, describeOutage(node))] : [
      createBar(node.load.busy_cores, node.threads), `${node.load.busy_cores.toFixed(1)} of ${node.threads}`,
      `${formatSize(node.load.resident_bytes)} of ${formatSize(node.memory_bytes)}`,
      formatSize(node.load.stored_bytes), formatSize(node.load.available_disk_bytes),
    ]),
  ]));
}
