// The sites, the node search, and the details of the selected node.

import { createElement, fetchResource, findByKey, getElement, markFault, setChildren, setEntries } from "./dom.js";
import { formatCount, formatDate, formatPercent, formatUsage, joinFacts } from "./format.js";
import { describeDisk } from "./panels.js";

const MAX_LABELLED_NODE_COUNT = 72;
const MAX_MATCH_COUNT = 20;
const DISK_TIMEOUT_MS = 10000;
/** In the order in which the list of nodes shows them. */
const STATE_LABELS = {
  unreachable: "no answer",
  quarantined: "quarantined",
  down: "down",
  faulty: "faulty disk",
  slow: "slow",
  maintenance: "maintenance",
  draining: "draining",
  drained: "drained",
  unconfirmed: "last known",
  up: "up",
};
const STATES = Object.keys(STATE_LABELS);

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

let status;
/** The nodes of `status` in display order, each with its `state`, `label` and `drain`. */
let nodes = [];
let selectedName;
/** The node whose disks are being requested. */
let pendingName;

function getNodeState(node, drain) {
  if (status.raft_groups.some((group) => group.unreachable_voters.includes(node.name))) return "unreachable";
  if (!status.is_current) return "unconfirmed";
  if (node.is_quarantined) return "quarantined";
  if (drain?.is_safe_to_stop) return "drained";
  if (node.maintenance_end) return "maintenance";
  if (!node.is_up) return "down";
  if (status.faulty_disks.some((disk) => disk.node === node.name)) return "faulty";
  if (node.is_slow) return "slow";
  return drain ? "draining" : "up";
}

function annotateNode(node) {
  const drain = status.drains.find((drain) => drain.node === node.name);
  const state = getNodeState(node, drain);
  let label = STATE_LABELS[state];
  if (state === "unconfirmed") label += node.is_up ? " up" : " down";
  else if (!node.is_up && !["down", "unreachable"].includes(state)) label += ", down";
  return { ...node, drain, state, label };
}

function createNodeButton(node, text, isTabStop = true) {
  const title = `${node.name}: ${node.label}`;
  const attributes = { class: node.state, title, "aria-label": title, "aria-pressed": node.name === selectedName };
  return createElement("button", { ...attributes, "data-key": node.name, tabindex: isTabStop ? 0 : -1 }, text);
}

const isSiteDown = (name) => status.is_current && status.sites.some((site) => site.name === name && site.is_down);

/** Each site is one tab stop, within which the arrow keys move the selection. */
function createSite([name, members]) {
  const hasLabels = nodes.length <= MAX_LABELLED_NODE_COUNT;
  const tabStop = members.find((node) => node.name === selectedName) ?? members[0];
  const buttons = members.map((node) => createNodeButton(node, hasLabels ? node.name : "", node === tabStop));
  const capacity = sumValues(members, (node) => node.capacity_bytes);
  const summary = joinFacts(
    `${status.is_current ? "" : "last known: "}${sumValues(members, (node) => node.is_up)} of ${members.length} up`,
    capacity && `${formatPercent(1 - sumValues(members, (node) => node.free_bytes) / capacity)} used`,
  );
  return createElement(
    "div",
    {},
    createElement("h3", {}, name, isSiteDown(name) ? markFault("down") : ""),
    createElement("div", { class: `nodes ${hasLabels ? "labelled" : "compact"}` }, ...buttons),
    createElement("small", {}, summary),
  );
}

/** Without a query, the matches are the nodes that are not simply up, apart from those of a site that is down. */
function findMatches(query) {
  if (!query) {
    const isNormal = (node) => node.is_up && ["up", "unconfirmed"].includes(node.state);
    const matches = nodes.filter((node) => !isNormal(node) && !isSiteDown(node.site));
    return matches.sort((left, right) => STATES.indexOf(left.state) - STATES.indexOf(right.state));
  }
  const isExact = (node) => node.name.toLowerCase() === query;
  const isMatch = (node) => {
    const text = [node.name, node.site, node.address, node.label].join(" ").toLowerCase();
    return query.split(/\s+/).every((word) => text.includes(word));
  };
  return nodes.filter(isMatch).sort((left, right) => isExact(right) - isExact(left) || compareNames(left.name, right.name));
}

function renderMatches() {
  const query = getElement("search").value.trim().toLowerCase();
  const matches = findMatches(query);
  const listed = matches.slice(0, MAX_MATCH_COUNT);
  const count = `${query ? "Matching nodes" : "Nodes that need attention"}: ${formatCount(matches.length)}`;
  const limit = matches.length > listed.length ? `; the first ${listed.length} are listed` : "";
  setChildren("match-count", query || matches.length ? count + limit : "");
  setChildren("matches", ...listed.map((node) => createNodeButton(node, `${node.name}: ${node.label}`)));
}

function renderSelection() {
  const node = nodes.find((node) => node.name === selectedName);
  getElement("selection").hidden = !node;
  if (!node) return;
  const details = joinFacts(
    node.site,
    node.address,
    `${formatCount(node.slot_count)} slots`,
    formatUsage(node.capacity_bytes - node.free_bytes, node.capacity_bytes),
    node.is_slow && "answers slowly",
    node.maintenance_end && `maintenance until ${formatDate(node.maintenance_end)}`,
    node.drain && `${node.membership}: ${node.drain.summary}`,
  );
  setChildren("node-name", `${node.name}: ${node.label}`);
  setChildren("node-details", details);
}

function renderSection() {
  const focusedKey = document.activeElement.dataset.key;
  setChildren("sites", ...[...Map.groupBy(nodes, (node) => node.site)].map(createSite));
  renderMatches();
  renderSelection();
  // A node that leaves the matches is still in its site.
  if (focusedKey && document.activeElement === document.body) {
    findByKey(getElement("sites"), focusedKey)?.focus({ preventScroll: true });
  }
}

async function refreshDisks() {
  if (getElement("selection").hidden || pendingName === selectedName) return;
  const name = (pendingName = selectedName);
  let entries;
  try {
    const disks = await (await fetchResource(`disks/${encodeURIComponent(name)}`, DISK_TIMEOUT_MS)).json();
    entries = disks.map((disk) => [disk.directory, markFault(describeDisk(disk), disk.state !== "healthy")]);
  } catch (error) {
    entries = [["Disks", `cannot be loaded (${error.message})`]];
  }
  if (name !== selectedName) return;
  pendingName = undefined;
  setEntries("node-disks", entries);
}

function selectNode(name) {
  if (!name) return;
  if (name !== selectedName) setEntries("node-disks", [["Disks", "loading"]]);
  selectedName = name;
  renderSection();
  refreshDisks();
}

export function renderNodes(currentStatus) {
  status = currentStatus;
  nodes = status.nodes.map(annotateNode);
  nodes.sort((left, right) => compareNames(left.site, right.site) || compareNames(left.name, right.name));
  setChildren("node-heading", `Sites and nodes${status.is_current ? "" : " (last known)"}`);
  renderSection();
  refreshDisks();
}

getElement("search").addEventListener("input", renderMatches);
getElement("search").addEventListener("keydown", ({ key }) => {
  if (key === "Enter") selectNode(getElement("matches").firstChild?.dataset.key);
});
getElement("node-section").addEventListener("click", ({ target }) => {
  selectNode(target.dataset.key);
  if (target.dataset.key) getElement("selection").scrollIntoView({ block: "nearest" });
});
getElement("sites").addEventListener("keydown", ({ key, target }) => {
  const button = { ArrowLeft: target.previousSibling, ArrowRight: target.nextSibling }[key];
  button?.focus();
  selectNode(button?.dataset.key);
});
