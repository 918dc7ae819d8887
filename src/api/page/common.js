// Formatting, elements, links and requests.
// Account IDs are untrusted text. Every value enters the document as a text node, never as markup.
const TOKEN_PATTERN = /^[ -~]{1,16384}$/;  // what a request header can hold
const REQUEST_TIMEOUT_MILLISECONDS = 60000;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en-US");
const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatTime = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const getJobPath = (job) => `/v1/jobs/${encodeURIComponent(job)}`;

function formatSize(bytes) {
  const unit = Math.max(0, Math.floor(Math.log2(bytes) / 10));
  return `${(bytes / 1024 ** unit).toFixed(unit ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][unit]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(1)}\u00a0s`;
  const [unit, unitSeconds] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size);
  return `${Math.round(seconds / unitSeconds)}\u00a0${unit}`;
}

// A link is "#JOB" or "#JOB/ACCOUNT". A job's name has no character that needs an escape.
function formatLink(name, account) {
  return account ? `#${name}/${encodeURIComponent(account)}` : `#${name}`;
}

function parseLink() {
  const [, name, account] = location.hash.match(/^#?([^/]*)\/?(.*)$/);
  const decodePart = (text) => {
    try {
      return decodeURIComponent(text);
    } catch {
      return text;  // typed with a plain percent sign
    }
  };
  return { name: decodePart(name), account: decodePart(account) };
}

function createElement(tag, attributes = {}, ...children) {
  const element = tag.startsWith("svg:")
    ? document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4))
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createAccount = (account) => createElement("span", { class: "account" }, account);
const createAccountLink = (job, account) =>
  createElement("a", { class: "account", href: formatLink(job.job, account) }, account);
const createState = (state) => createElement("strong", { class: state }, state);
const createBar = (value, max) => createElement("progress", { value, max: max || 1 });

// A cell may be a `td` element, or what one is to contain.
function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => cell.tagName === "TD" ? cell : createElement(tag, {}, cell)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)),
                       createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))));
}

function showTable(id, headings, rows) {
  const table = createTable(headings, rows);
  // Replacing an unchanged table would clear the user's text selection.
  if (table.isEqualNode(getElement(id).firstChild)) return;
  const focusedLink = getElement(id).querySelector("a:focus");
  getElement(id).replaceChildren(table);
  [...table.querySelectorAll("a")].find((link) => link.href === focusedLink?.href)?.focus({ preventScroll: true });
}

function showText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

// Hides the element if there are no `children`.
function showNotice(id, ...children) {
  const notice = getElement(id).cloneNode();
  notice.hidden = children.length === 0;
  notice.append(...children);
  if (notice.isEqualNode(getElement(id))) return;
  getElement(id).hidden = notice.hidden;
  getElement(id).replaceChildren(...notice.childNodes);
}

async function fetchResponse(path, method = "GET") {
  const token = sessionStorage.getItem("token") ?? "";
  if (!TOKEN_PATTERN.test(token)) {
    throw Object.assign(new Error("the token is not valid for this cluster"), { code: "unauthorized" });
  }
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  if (response.ok) return response;
  const { error } = await response.json();
  throw Object.assign(new Error(error.message), { code: error.code });
}

const fetchJson = async (path) => (await fetchResponse(path)).json();

// Returns the rows of a JSONL stream, the value of its end line, and its headers. Throws unless the stream is whole
// and from `job`.
async function fetchRows(job, operation, parameters) {
  const query = new URLSearchParams({ ...parameters, format: "jsonl", end_line: true });
  const response = await fetchResponse(`${getJobPath(job.job)}/${operation}?${query}`);
  const rows = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (response.headers.get("Roundtrip-Job-Id") !== job.job_id) {
    throw Object.assign(new Error("another job has this name now"), { code: "replaced" });
  }
  const lastLine = rows.pop();
  if (!lastLine?.end) throw new Error(lastLine?.error?.message ?? "the response is truncated");
  return { rows, end: lastLine.end, headers: response.headers, isPartial: response.headers.get("Roundtrip-Partial") !== "false" };
}

// Invisible characters and combining accents stay escaped, because two IDs may differ only in those.
function unescapeLetters(quotedText) {
  return quotedText.replace(/\\(?:u([0-9a-f]{4})|U(00(?:0[0-9a-f]|10)[0-9a-f]{4})|.)/g, (escape, shortCode, longCode) => {
    const character = String.fromCodePoint(parseInt(shortCode ?? longCode ?? "0", 16));
    return /[\p{C}\p{Z}\p{Script=Inherited}\p{Default_Ignorable_Code_Point}]/u.test(character) ? escape : character;
  });
}

// The messages of the API are written for the command line. This drops each later clause that recommends an option,
// and spells any other option as words. Quoted text is the user's, and loses no clause.
function rewriteMessage(message) {
  const QUOTED_TEXT = /"(?:[^"\\]|\\.)*"/.source;
  const OPTION = /(?<![^\s(`])--([a-z]+(?:-[a-z]+)*)/.source;
  const PARENTHESIS = /\([^()]*\)/.source;
  const recommendsOption = (clause) => RegExp(OPTION).test(clause.replace(RegExp(`${QUOTED_TEXT}|${PARENTHESIS}`, "g"), "_"));
  return message
    .replace(RegExp(`${QUOTED_TEXT}|(; (?:${QUOTED_TEXT}|${PARENTHESIS}|[^;)])*)`, "g"),
             (text, clause) => clause && recommendsOption(clause) ? "" : text)
    .replace(RegExp(`${QUOTED_TEXT}|${OPTION}`, "g"), (text, name) => name ? `“${name.replaceAll("-", " ")}”` : unescapeLetters(text));
}

function describeError(error) {
  const message = {
    not_finished: "Not finished: the job has no results yet.",
    unavailable: "Unavailable: a part of the cluster or of the results cannot be reached.",
  }[error.code] ?? `Error: ${rewriteMessage(error.message)}`;
  return createElement("span", { class: "warning" }, message);
}
