// Pages of cycles: their requests, drawings, transfers and downloads.
const PAGE_CYCLE_COUNT = 12;
// With 16 transfers each, these still fit a worksheet.
const DOWNLOADED_CYCLE_COUNT_MAX = 50000;
const LABEL_CHARACTERS_MAX = 14;

// Each of the returned `cycles` has its `accounts` and, in a time-ordered job, its `transfers`.
async function fetchCycles(job, parameters) {
  const hasTransfers = Boolean(job.specification.time_ordered);
  const answer = await fetchRows(job, "cycles", { ...parameters, transfers: hasTransfers });
  if (!hasTransfers) return { ...answer, cycles: answer.rows };
  const cycles = [];
  for (const transfer of answer.rows) {
    if (transfer.hop === 1) cycles.push({ accounts: [], transfers: [] });
    cycles.at(-1).accounts.push(transfer.source);
    cycles.at(-1).transfers.push(transfer);
  }
  return { ...answer, cycles };
}

function describeTotal(job, answer, noun) {
  const counts = answer.end.cycle_count_by_length.flatMap((count, index) =>
    count ? [`${formatCount(count)} of length ${index + 1}`] : []);
  return [createElement("strong", {}, counts.length ? formatQuantity(answer.end.cycle_count, noun) : `no ${noun}`),
          ` of length ${describeLengths(job)}${counts.length ? `: ${counts.join("; ")}` : ""}.`];
}

// Draws the accounts clockwise on a circle, with `selected` at the top.
function drawCycle(job, cycle, selected) {
  const start = cycle.accounts.indexOf(selected);
  const accounts = [...cycle.accounts.slice(start), ...cycle.accounts.slice(0, start)];
  const [radius, gap, step] = [52, 0.17, 2 * Math.PI / accounts.length];
  const locate = (angle, distance) => [distance * Math.sin(angle), -distance * Math.cos(angle)];
  const drawing = createElement("svg:svg", { viewBox: "-160 -85 320 170", role: "img" });
  accounts.forEach((account, index) => {
    const angle = index * step;
    const [x, y] = locate(angle, radius);
    // Equal vertical distances keep the labels of a long cycle apart.
    const height = 1 - 4 * Math.min(index, accounts.length - index) / accounts.length;
    const [labelX, labelY] = locate(Math.sign(Math.PI - angle) * Math.acos(height) || angle, radius + 16);
    const characters = [...account];
    const label = characters.length > LABEL_CHARACTERS_MAX
      ? `${characters.slice(0, 5).join("")}…${characters.slice(6 - LABEL_CHARACTERS_MAX).join("")}` : account;
    const arc = `M${locate(angle + gap, radius)}A${radius} ${radius} 0 ${+(accounts.length === 1)} 1 ` +
                locate(angle + step - gap, radius);
    const text = createElement("svg:text", { x: labelX, y: labelY + 4 }, label, createElement("svg:title", {}, account));
    if (Math.abs(labelX) > 1) text.style.textAnchor = labelX > 0 ? "start" : "end";
    drawing.append(createElement("svg:path", { class: "edge", d: arc }),
                   createElement("svg:circle", { cx: x, cy: y, r: 6, class: index === 0 ? "selected" : "" }), text);
  });
  const caption = accounts.flatMap((account) => [createAccountLink(job, account), " → "]);
  return createElement("figure", {}, drawing, createElement("figcaption", {}, ...caption, createAccount(accounts[0])),
                       cycle.transfers ? createTransferTable(cycle.transfers) : "");
}

function createTransferTable(transfers) {
  return createTable(["Hop", "Transfer", "From", "To", "Time", "Amount"], transfers.map((transfer) => [
    transfer.hop, ...[transfer.transfer_id, transfer.source, transfer.target, transfer.time].map(createAccount),
    createAccount(`${transfer.amount} ${transfer.currency ?? ""}`.trim()),
  ]));
}

// Returns a message for the user.
async function downloadCycles(job, parameters) {
  const { rows, end, isPartial } = await fetchCycles(job, { ...parameters, limit: DOWNLOADED_CYCLE_COUNT_MAX, cursor: "" });
  const table = job.specification.time_ordered
    ? [Object.keys(rows[0] ?? {}), ...rows.map(Object.values)]
    : [["length", ...Array.from({ length: job.max_length }, (_, index) => `account_${index + 1}`)],
       ...rows.map((row) => [row.length, ...row.accounts])];
  const nameParts = [job.job, parameters.account?.replace(/[^\p{L}\p{N}]+/gu, "_").slice(0, 40) ?? "rings",
                     isPartial && "partial", end.next_cursor && `first-${DOWNLOADED_CYCLE_COUNT_MAX}`];
  const href = URL.createObjectURL(createWorkbook(table));
  createElement("a", { href, download: `${nameParts.filter(Boolean).join("-")}.xlsx` }).click();
  setTimeout(() => URL.revokeObjectURL(href), REQUEST_TIMEOUT_MILLISECONDS);
  return end.next_cursor
    ? `The file has only the first ${formatCount(DOWNLOADED_CYCLE_COUNT_MAX)} of ${formatCount(end.cycle_count)} cycles.`
    : `The file has ${formatQuantity(end.cycle_count, "cycle")}${isPartial ? ", of a partial result" : ""}.`;
}

// `cursors` has the cursor of each page up to the one in `answer`. `openPage` takes such a list.
function showCyclePage({ listId, pagerId, job, parameters, answer, cursors, openPage }) {
  const storedAccount = answer.headers.get("Roundtrip-Account");
  getElement(listId).replaceChildren(...answer.cycles.map((cycle) =>
    drawCycle(job, cycle, storedAccount === null ? cycle.accounts[0] : decodeURIComponent(storedAccount))));
  const createButton = (label, isEnabled, handleClick) => {
    const button = createElement("button", isEnabled ? {} : { disabled: "" }, label);
    button.addEventListener("click", handleClick);
    return button;
  };
  const firstNumber = (cursors.length - 1) * PAGE_CYCLE_COUNT + 1;
  const downloadStatus = createElement("span", { role: "status" });
  const pager = getElement(pagerId);
  const focusedLabel = pager.querySelector(":focus")?.textContent;
  pager.hidden = answer.cycles.length === 0;
  pager.replaceChildren(
    createButton("Previous", cursors.length > 1, () => openPage(cursors.slice(0, -1))),
    createButton("Next", answer.end.next_cursor, () => openPage([...cursors, answer.end.next_cursor])),
    `${formatCount(firstNumber)} to ${formatCount(firstNumber + answer.cycles.length - 1)} of ` +
    `${formatCount(answer.end.cycle_count)}, shortest first`,
    createButton("Download as a spreadsheet", true, async () => {
      downloadStatus.replaceChildren("Downloading…");
      downloadStatus.replaceChildren(await downloadCycles(job, parameters).catch(describeError));
    }),
    downloadStatus);
  if (!focusedLabel) return;
  const buttons = [...pager.querySelectorAll("button:enabled")];
  (buttons.find((button) => button.textContent === focusedLabel) ?? buttons[0]).focus();
}

function clearCyclePage(listId, pagerId) {
  getElement(listId).replaceChildren();
  getElement(pagerId).hidden = true;
}
