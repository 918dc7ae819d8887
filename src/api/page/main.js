// The periodic refresh, and the handlers of the user's input.
const REFRESH_MILLISECONDS = 2000;
const STALE_NOTICE_MILLISECONDS = 4000;

let refreshTimer = 0;
let refreshCount = 0;
let refreshUnixMilliseconds = null;  // of the last refresh that succeeded

function showError(message) {
  if (message && shownSearch) shownSearch.hasSpannedOutage = true;
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
}

function showStaleNotice(cause) {
  showError(`What this page shows is out of date: ${cause}.`);
  // Outside the alert's announcements, because it changes every second.
  getElement("error").append(createElement("span", { id: "age", "aria-live": "off" }));
  showAge();
}

function showAge() {
  if (!getElement("age") || refreshUnixMilliseconds === null) return;
  const seconds = Math.round((Date.now() - refreshUnixMilliseconds) / 1000);
  showText("age", ` It is from ${new Date(refreshUnixMilliseconds).toLocaleTimeString()}, ` +
                  `${seconds < 120 ? `${seconds}\u00a0s` : formatDuration(seconds)} ago.`);
}

async function refreshPage() {
  const refreshIndex = ++refreshCount;
  clearTimeout(refreshTimer);
  if (sessionStorage.getItem("token") !== null && !document.hidden) {
    const noticeTimer = setTimeout(() => {
      if (refreshIndex === refreshCount) showStaleNotice("the node does not answer");
    }, STALE_NOTICE_MILLISECONDS);
    try {
      const [{ jobs }, cluster] = await Promise.all([fetchJson("/v1/jobs"), fetchJson("/v1/cluster")]);
      if (refreshIndex !== refreshCount) return;
      if (!getElement("error").hidden && shownSearch?.shouldRetry) shownSearch.repeatTime = 0;
      showError("");
      refreshUnixMilliseconds = Date.now();
      listedJobs = jobs.reverse();
      showLinkedJob();
      showJobs();
      showNodes(cluster);
      getElement("main").hidden = false;
    } catch (error) {
      if (refreshIndex !== refreshCount) return;
      if (error.code === "unauthorized") {
        sessionStorage.removeItem("token");
        getElement("main").hidden = true;
        showText("summary", "");
        showError(rewriteMessage(error.message));
      } else {
        showStaleNotice(error.code === "unavailable" ? "the node reaches no coordinator" : "the node does not answer");
      }
    } finally {
      clearTimeout(noticeTimer);
    }
  }
  getElement("login").hidden = sessionStorage.getItem("token") !== null;
  if (getElement("login").hidden) refreshTimer = setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

getElement("login-form").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshPage();
});
getElement("search-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const account = getElement("account").value.replace(/^ +| +$/g, "");
  const link = formatLink(shownJob.job, account);
  if (link !== location.hash) history.pushState(null, "", link);
  searchedLink = null;
  refreshSearch();
});
getElement("rings-form").addEventListener("submit", (event) => {
  event.preventDefault();
  pinLink();
  showRings();
});
getElement("top-button").addEventListener("click", () => {
  pinLink();
  showTopAccounts();
});
getElement("jobs-button").addEventListener("click", () => {
  getElement("job-filter").closest("section").scrollIntoView();
  getElement("job-filter").focus({ preventScroll: true });
});
getElement("job-filter").addEventListener("input", showJobs);
addEventListener("hashchange", () => {
  clearSearch("");
  searchedLink = null;
  if (parseLink().name === shownJob?.job) {
    refreshSearch();
    return getElement("search").scrollIntoView({ block: "nearest" });
  }
  scrollTo(0, 0);
  showJob(undefined);
  showNotice("missing-job");
  refreshPage();
});
setInterval(showAge, 1000);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
