// Renders status.json. All text enters the document through text nodes and attributes.

const REFRESH_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 30000;
const PLOT = { left: 62, right: 280, top: 6, bottom: 100 };

const getElement = (id) => document.getElementById(id);
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

const formatCount = new Intl.NumberFormat("en").format;
const formatNumber = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 }).format;
const formatTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium", timeZone: "UTC" }).format;
const formatDate = (text) => text && `${text.slice(0, 16).replace("T", " ")} UTC`;
const formatByteRate = (rate) => `${formatBytes(rate)}/s`;

function formatBytes(count) {
  const exponent = Math.floor(Math.log2(Math.max(count, 1)) / 10);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent];
  return `${formatNumber(count / 1024 ** exponent)} ${unit}`;
}

function formatDuration(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
  const [scale, unit] = units.find(([scale]) => seconds >= scale) ?? [0.001, "ms"];
  return `${formatNumber(seconds / scale)} ${unit}`;
}

function createElement(tag, attributes, ...children) {
  const element = ["svg", "path", "text"].includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Leaves unchanged content alone, which preserves the focus and the text selection. */
function setChildren(id, ...children) {
  const element = getElement(id);
  const updated = element.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

function setEntries(id, entries) {
  const createEntry = ([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value));
  setChildren(id, ...entries.map(createEntry));
}

function renderSummary(status) {
  const { verdict, nodes, durability, profile } = status;
  document.title = `${verdict.headline} · Clast`;
  getElement("verdict").className = verdict.safety;
  setChildren("identity", `cluster ${status.cluster_id.slice(0, 8)} · ${location.host}`);
  setChildren("update-time", `Updated ${formatTime(Date.now())} UTC`);
  setChildren("headline", verdict.headline);
  setChildren("explanation", verdict.explanation);
  setChildren("actions", ...verdict.actions.map((action) => createElement("li", {}, action)));
  setChildren("notices", ...status.notices.map(({ message }) => createElement("div", {}, message)));
  setEntries("totals", [
    [
      verdict.loss === "none" ? "Loss margin" : "Margin of readable data",
      `${durability.min_readable_loss_margin} of ${profile.tolerance}`,
    ],
    ["Nodes up", `${formatCount(status.nodes_up)} of ${formatCount(nodes.length)}`],
    ["Volumes", formatCount(status.volume_count)],
    ["Degraded volumes", formatCount(status.degraded_volume_count)],
    ["Free space", formatBytes(sumValues(nodes, (node) => node.is_up * node.free_bytes))],
  ]);
}

function getNodeState(node) {
  if (node.is_quarantined) return "quarantined";
  if (!node.is_up) return "down";
  return node.membership === "active" ? "up" : "draining";
}

function createNodeButton(node) {
  const state = getNodeState(node);
  const space = `${formatBytes(node.free_bytes)} free of ${formatBytes(node.capacity_bytes)}`;
  const title = `${node.name}: ${state} · ${node.address} · ${formatCount(node.slot_count)} slots · ${space}`;
  const button = createElement("button", { class: state, title, "aria-label": title });
  button.onfocus = button.onclick = () => setChildren("node-details", title);
  return button;
}

function renderSites(status) {
  const sortedNodes = status.nodes.toSorted(
    (left, right) => compareNames(left.site, right.site) || compareNames(left.name, right.name),
  );
  const sites = [...Map.groupBy(sortedNodes, (node) => node.site)].map(([site, nodes]) => {
    const upCount = sumValues(nodes, (node) => node.is_up);
    const freeBytes = sumValues(nodes, (node) => node.is_up * node.free_bytes);
    return createElement(
      "div",
      {},
      createElement("h3", {}, site),
      createElement("div", { class: "nodes" }, ...nodes.map(createNodeButton)),
      createElement("small", {}, `${upCount} of ${nodes.length} up · ${formatBytes(freeBytes)} free`),
    );
  });
  setChildren("sites", ...sites);
}

function renderDisks({ faulty_disks }) {
  const describeDisk = (disk) => {
    const facts = [
      disk.state,
      disk.has_failed && disk.state !== "failed" && "has failed before",
      `${formatCount(disk.error_count)} errors`,
      disk.service_seconds !== null && `${formatDuration(disk.service_seconds)} per operation`,
      disk.capacity_bytes && `${formatBytes(disk.free_bytes)} free of ${formatBytes(disk.capacity_bytes)}`,
      disk.cause,
    ];
    return [`${disk.node}:${disk.directory}`, facts.filter(Boolean).join(" · ")];
  };
  getElement("disk-section").hidden = faulty_disks.length === 0;
  setEntries("disks", faulty_disks.map(describeDisk));
}

function renderMargins({ durability, profile }) {
  // Element 0 counts all negative margins.
  const counts = Array(profile.tolerance + 2).fill(0);
  for (const [margin, count] of Object.entries(durability.volume_counts_by_margin)) {
    counts[Math.max(Number(margin) + 1, 0)] += count;
  }
  const columns = counts.map((count, index) => {
    const margin = index - 1;
    const safety = margin === profile.tolerance ? "safe" : margin > 1 ? "degraded" : "at_risk";
    const bar = createElement("div", { class: `bar ${safety}` });
    // The scale is logarithmic so that one weak volume shows beside 100,000 healthy ones.
    bar.style.height = `${(90 * Math.log1p(count)) / Math.log1p(Math.max(...counts, 1))}px`;
    const label = createElement("small", {}, margin < 0 ? "<0" : margin);
    return createElement("div", {}, count ? formatCount(count) : "", bar, label);
  });
  setChildren("margins", ...columns);
  const ids = durability.weakest_volumes.map((volume) => volume.id).join(", ");
  setChildren("weakest-volumes", ids && `Weakest volumes: ${ids}`);
}

function renderRepair({ repair, durability }) {
  const pendingText = durability.missing_bytes ? "not known yet" : "nothing to repair";
  const seconds = repair.remaining_seconds;
  setEntries("repair", [
    ["Left to restore", formatBytes(durability.missing_bytes)],
    ["Time left", seconds === null ? pendingText : `about ${formatDuration(seconds)}`],
    ["Slots in transfer", formatCount(repair.active_transfer_count)],
    ["Restored so far", formatBytes(repair.restored_bytes)],
    ["Traffic so far", formatBytes(repair.transferred_bytes)],
    ["Of that, between sites", formatBytes(repair.cross_site_bytes)],
  ]);
}

function describeBackfill(backfill) {
  if (!backfill) return "unknown";
  if (backfill.unfinished_shard_count === 0) return "finished";
  const state = backfill.is_paused ? "paused" : `${formatCount(Math.round(backfill.keys_per_second))} keys/s`;
  const count = backfill.remaining_key_count;
  return count === null ? state : `about ${formatCount(count)} keys left, ${state}`;
}

function renderIntegrity(status) {
  const quarantinedNames = status.nodes.filter((node) => node.is_quarantined).map((node) => node.name);
  setEntries("integrity", [
    ["Oldest scrub pass", formatDate(status.scrub.oldest_pass_time ?? "") || "none yet"],
    ["Left in running passes", formatBytes(status.scrub.remaining_bytes)],
    ["Volumes overdue for scrub", formatCount(status.scrub.overdue_volume_count)],
    ["Manifest backfill", describeBackfill(status.backfill)],
    ["Volumes with damage", formatCount(status.damaged_volume_count)],
    ["Unreadable volumes", formatCount(status.durability.unreadable_volume_count)],
    ["Of those, acknowledged", formatCount(status.durability.acknowledged_volume_count)],
    ["Quarantined nodes", quarantinedNames.join(", ") || "none"],
  ]);
  const findings = status.recent_findings.map(({ time, kind, node, volume }) => [
    formatDate(time),
    `${kind.replaceAll("_", " ")} · ${node} · volume ${volume}`,
  ]);
  setEntries("findings", findings.length ? findings : [["No damaged or forged data was found.", ""]]);
}

function renderServices({ raft_groups, gateways }) {
  const describeGroup = ({ name, voters, leader, quorum_margin, query_error, damaged_replicas }) => {
    const facts = [
      `${voters.length} voters`,
      leader ? `leader ${leader} · margin ${quorum_margin}` : "no leader",
      leader && query_error && "queries fail",
      ...Object.keys(damaged_replicas).map((node) => `damaged on ${node}`),
    ];
    return [name, facts.filter(Boolean).join(" · ")];
  };
  const describeGateway = ({ name, site, is_up }) => [name, `${site} · ${is_up ? "up" : "down"}`];
  setEntries("metadata", raft_groups.map(describeGroup));
  setEntries("gateways", gateways.map(describeGateway));
}

/** `series` maps each label to a field of the samples. A null value interrupts its line. */
function createPlot(samples, title, scope, formatValue, series) {
  const { left, right, top, bottom } = PLOT;
  const fields = Object.values(series);
  const maxValue = Math.max(0, ...samples.flatMap((sample) => fields.map((field) => sample[field]))) || 1;
  const [startTime, endTime] = [samples[0], samples.at(-1)].map((sample) => sample?.time_ms ?? Date.now());
  const getX = (time) => left + ((right - left) * (time - startTime)) / (endTime - startTime || 1);
  const getY = (value) => bottom - ((bottom - top) * value) / maxValue;
  const createLabel = (x, y, anchor, text) => createElement("text", { x, y, "text-anchor": anchor }, text);

  const svg = createElement("svg", { viewBox: `0 0 ${right} ${bottom + 20}`, role: "img", "aria-label": title });
  for (const value of [0, maxValue / 2, maxValue]) {
    svg.append(createElement("path", { d: `M${left} ${getY(value)}H${right}` }));
    svg.append(createLabel(left - 6, getY(value) + 4, "end", formatValue(value)));
  }
  svg.append(createLabel(left, bottom + 17, "start", formatTime(startTime)));
  svg.append(createLabel(right, bottom + 17, "end", formatTime(endTime)));

  const legend = createElement("small", { class: "legend" });
  Object.entries(series).forEach(([label, field], seriesIndex) => {
    const segments = samples.map((sample, index) => {
      if (sample[field] === null) return "";
      const command = index > 0 && samples[index - 1][field] !== null ? "L" : "M";
      return `${command}${getX(sample.time_ms)} ${getY(sample[field])}h0`;
    });
    const style = { class: `series-${seriesIndex}` };
    const latest = samples.at(-1)?.[field] ?? null;
    svg.append(createElement("path", { ...style, d: segments.join("") }));
    legend.append(createElement("span", style, `${label} ${latest === null ? "–" : formatValue(latest)}`), " ");
  });
  return createElement("section", {}, createElement("h2", {}, title, createElement("small", {}, scope)), svg, legend);
}

function renderPlots(samples) {
  setChildren(
    "plots",
    createPlot(samples, "Reads per second", "this gateway", formatNumber, {
      all: "read_rate",
      failed: "failed_read_rate",
    }),
    createPlot(samples, "Time to first byte", "this gateway", formatDuration, {
      median: "latency_p50_seconds",
      p99: "latency_p99_seconds",
    }),
    createPlot(samples, "Read traffic", "this gateway", formatByteRate, {
      served: "read_byte_rate",
      "inter-site": "cross_site_read_byte_rate",
    }),
    createPlot(samples, "Repair traffic", "cluster", formatByteRate, {
      all: "repair_byte_rate",
      "inter-site": "cross_site_repair_byte_rate",
    }),
  );
}

async function refreshPage() {
  try {
    // A relative URL would inherit credentials from the page's URL, and fetch refuses those.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    const { status, activity } = await response.json();
    for (const render of [renderSummary, renderSites, renderMargins, renderRepair, renderIntegrity, renderServices]) {
      render(status);
    }
    renderDisks(status);
    renderPlots(activity);
    document.querySelector("main").hidden = false;
    getElement("error").hidden = true;
  } catch (error) {
    setChildren("error", `This page is out of date: cannot load the status (${error.message}). Retrying.`);
    getElement("error").hidden = false;
    document.title = "Out of date · Clast";
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
