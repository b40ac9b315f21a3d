// Polls status.json, and renders the verdict and the totals.

import { createElement, fetchResource, getElement, markCode, markFault, setChildren, setEntries } from "./dom.js";
import { formatByteRate, formatBytes, formatCount, formatDuration, formatNumber } from "./format.js";
import { formatPercent, formatTime } from "./format.js";
import { renderNodes } from "./nodes.js";
import { renderPanels } from "./panels.js";
import { renderPlots } from "./plots.js";

const REFRESH_INTERVAL_MS = 5000;
const STATUS_TIMEOUT_MS = 30000;
const PROBE_INTERVAL_MS = 1000;
const PROBE_TIMEOUT_MS = 3000;

function renderVerdict({ verdict, cluster_id, notices }) {
  const createItems = (texts) => texts.map((text) => createElement("li", {}, ...markCode(text)));
  document.title = `${verdict.headline} · Clast`;
  getElement("verdict").className = verdict.safety;
  setChildren("identity", `cluster ${cluster_id.slice(0, 8)} · ${location.host}`);
  setChildren("update-time", `Updated ${formatTime(Date.now())} UTC`);
  setChildren("headline", verdict.headline);
  setChildren("warnings", ...createItems(verdict.warnings));
  setChildren("explanation", verdict.explanation);
  setChildren("actions", ...createItems(verdict.actions));
  setChildren("notices", ...notices.map(({ message }) => createElement("div", {}, ...markCode(message))));
}

function describeGrowth({ growth_bytes_per_day, days_until_full }) {
  if (days_until_full === null) return growth_bytes_per_day !== null && "not growing";
  const period = days_until_full > 3650 ? "over 10 years" : `${formatCount(days_until_full)} days`;
  return `+${formatBytes(growth_bytes_per_day)} a day, full in ${period}`;
}

function describeRepairTime({ state, remaining_seconds, next_start_seconds }) {
  if (state === "waiting") return next_start_seconds && `starts in ${formatDuration(next_start_seconds)}`;
  return state === "running" && remaining_seconds && `about ${formatDuration(remaining_seconds)}`;
}

function renderTotals(status) {
  const { verdict, durability, profile, space, traffic, repair } = status;
  const createTotal = (term, value, ...details) => [
    term,
    value,
    ...details.filter(Boolean).map((text) => createElement("small", {}, text)),
  ];
  const suffix = status.is_current ? "" : " (last known)";
  const missingCount = traffic?.missing_gateway_count;
  const trafficScope = missingCount ? `without ${missingCount} of the gateways` : "all gateways";
  setEntries("totals", [
    createTotal(
      (verdict.loss === "none" ? "Loss margin" : "Margin of readable data") + suffix,
      `${durability.min_readable_loss_margin} of ${profile.tolerance}`,
      "further node losses survived",
    ),
    createTotal(
      `Nodes up${suffix}`,
      `${formatCount(status.nodes_up)} of ${formatCount(status.nodes.length)}`,
      `${formatCount(status.writable_node_count)} accept data`,
    ),
    createTotal(
      `Space used${suffix}`,
      formatBytes(space.used_bytes),
      `${formatPercent(space.used_bytes / (space.capacity_bytes || 1))} of ${formatBytes(space.capacity_bytes)}`,
      describeGrowth(space),
    ),
    createTotal(
      "Reads",
      traffic ? formatByteRate(traffic.read_byte_rate) : "–",
      traffic && `${formatNumber(traffic.read_rate)} requests/s`,
      traffic?.latency_p99_seconds && `p99 ${formatDuration(traffic.latency_p99_seconds)} to the first byte`,
      traffic?.failed_read_rate && markFault(`${formatNumber(traffic.failed_read_rate)} failures/s`),
      trafficScope,
    ),
    createTotal("Writes", traffic ? formatByteRate(traffic.written_byte_rate) : "–", trafficScope),
    createTotal(
      "Repair",
      markFault(repair.state, repair.state === "blocked"),
      repair.remaining_bytes && `${formatBytes(repair.remaining_bytes)} left`,
      describeRepairTime(repair),
    ),
  ]);
}

function showError(error) {
  const cause = error.name === "TimeoutError" ? "the gateway does not answer" : `cannot load the status (${error.message})`;
  setChildren("error", `This page is out of date: ${cause}. Retrying.`);
  getElement("error").hidden = false;
  document.title = "Out of date · Clast";
}

async function refreshPage() {
  // A report takes seconds without a quorum. A request for a static file distinguishes that from a hung gateway.
  let isPending = true;
  const probeGateway = () =>
    fetchResource("status.css", PROBE_TIMEOUT_MS, "HEAD").catch((error) => isPending && showError(error));
  const probeTimer = setInterval(probeGateway, PROBE_INTERVAL_MS);
  try {
    const { status, activity, traffic } = await (await fetchResource("status.json", STATUS_TIMEOUT_MS)).json();
    for (const render of [renderVerdict, renderTotals, renderNodes, renderPanels]) render(status);
    renderPlots(activity, traffic);
    document.querySelector("main").hidden = false;
    getElement("error").hidden = true;
  } catch (error) {
    showError(error);
  }
  isPending = false;
  clearInterval(probeTimer);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
