// The sections on disks, drains, joins, volumes, repair, integrity, metadata and gateways.

import { createElement, getElement, markFault, setChildren, setEntries } from "./dom.js";
import { formatBytes, formatCount, formatDate, formatDuration, formatUsage, joinFacts } from "./format.js";

export function describeDisk(disk) {
  return joinFacts(
    disk.is_current ? disk.state : `last known: ${disk.state}`,
    disk.has_failed && disk.state !== "failed" && "has failed before",
    `${formatCount(disk.error_count)} errors`,
    disk.service_seconds !== null && `${formatDuration(disk.service_seconds)} per operation`,
    disk.capacity_bytes && formatUsage(disk.capacity_bytes - disk.free_bytes, disk.capacity_bytes),
    disk.is_draining && "draining",
    disk.device,
    disk.serial_number && `serial number ${disk.serial_number}`,
    disk.cause,
  );
}

function renderDisks({ faulty_disks }) {
  getElement("disk-section").hidden = faulty_disks.length === 0;
  setEntries("disks", faulty_disks.map((disk) => [`${disk.node}:${disk.directory}`, describeDisk(disk)]));
}

function createMoveEntry({ node, directory, summary, percent_done }, isFinished) {
  const name = directory ? `${node}:${directory}` : node;
  const hasBar = !isFinished && Number.isInteger(percent_done);
  return [
    name,
    hasBar ? createElement("progress", { max: 100, value: percent_done, "aria-label": `Progress of ${name}` }) : "",
    createElement("span", { class: isFinished ? "finished" : "" }, summary),
  ];
}

function renderMoves({ drains, disk_drains, removals, joins }) {
  const drainEntries = [
    ...[...drains, ...disk_drains].map((drain) => createMoveEntry(drain, drain.is_safe_to_stop)),
    ...removals.map((removal) => createMoveEntry(removal, true)),
  ];
  getElement("drain-section").hidden = drainEntries.length === 0;
  setEntries("drains", drainEntries);
  getElement("join-section").hidden = joins.length === 0;
  setEntries("joins", joins.map((join) => createMoveEntry(join, false)));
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

function renderRepair({ repair, degraded_volume_count, volume_count }) {
  setEntries("repair", [
    repair.blocked_reason && ["Blocked", markFault(repair.blocked_reason)],
    ["Degraded volumes", `${formatCount(degraded_volume_count)} of ${formatCount(volume_count)}`],
    ["Left to restore", formatBytes(repair.remaining_bytes)],
    repair.waiting_bytes > 0 && ["Of that, not due yet", formatBytes(repair.waiting_bytes)],
    [
      "Slots in transfer",
      joinFacts(
        formatCount(repair.active_transfer_count),
        repair.in_flight_bytes && `${formatBytes(repair.in_flight_bytes)} already stored`,
      ),
    ],
    ["Restored so far", formatBytes(repair.restored_bytes)],
    ["Traffic so far", formatBytes(repair.transferred_bytes)],
    ["Of that, between sites", formatBytes(repair.cross_site_bytes)],
  ]);
}

function describeBackfill(backfill) {
  if (!backfill) return "unknown";
  if (backfill.unfinished_shard_count === 0) return "finished";
  return joinFacts(
    `${formatCount(backfill.examined_key_count)} keys checked`,
    backfill.remaining_key_count !== null && `about ${formatCount(backfill.remaining_key_count)} left`,
    backfill.is_paused ? "paused" : `${formatCount(Math.round(backfill.keys_per_second))} keys/s`,
    !backfill.is_paused && backfill.remaining_seconds && `about ${formatDuration(backfill.remaining_seconds)}`,
  );
}

function describeTrees(trees) {
  if (!trees) return "unknown";
  if (trees.unfinished_shard_count === 0) return "complete";
  return `${formatCount(trees.indexed_file_count)} of at most ${formatCount(trees.stored_file_count)} files indexed`;
}

function renderIntegrity(status) {
  const quarantinedNames = status.nodes.filter((node) => node.is_quarantined).map((node) => node.name);
  setEntries("integrity", [
    ["Oldest scrub pass", formatDate(status.scrub.oldest_pass_time ?? "") || "none yet"],
    ["Left in running passes", formatBytes(status.scrub.remaining_bytes)],
    ["Volumes overdue for scrub", formatCount(status.scrub.overdue_volume_count)],
    ["Manifest backfill", describeBackfill(status.backfill)],
    ["Availability trees", describeTrees(status.availability_trees)],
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

function describeGroup({ name, voters, leader, quorum_margin, ...group }) {
  const missingVoters = leader ? group.inactive_voters : group.unreachable_voters;
  const faults = joinFacts(
    !leader && "no leader",
    missingVoters.length && `missing: ${missingVoters.join(", ")}`,
    leader && group.query_error && "queries fail",
    ...Object.keys(group.damaged_replicas).map((node) => `damaged on ${node}`),
  );
  const text = joinFacts(`${voters.length} voters`, leader && `leader ${leader} · margin ${quorum_margin}`);
  return [name, text, faults && " · ", markFault(faults)];
}

function renderServices({ raft_groups, gateways, is_current }) {
  const describeGateway = ({ name, site, is_up }) => [
    name,
    `${site} · ${is_current ? "" : "last known: "}`,
    markFault(is_up ? "up" : "down", !is_up),
  ];
  setEntries("metadata", raft_groups.map(describeGroup));
  setEntries("gateways", gateways.map(describeGateway));
}

export function renderPanels(status) {
  for (const render of [renderDisks, renderMoves, renderMargins, renderRepair, renderIntegrity, renderServices]) {
    render(status);
  }
}
