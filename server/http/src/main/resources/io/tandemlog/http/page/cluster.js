// The tiles, the charts, and the tables of nodes, partitions, splits and backups.

import { Chart, HISTORY_SECONDS } from "./chart.js";
import {
  createNumberCell, formatBytes, formatCount, formatCountOf, formatLatency, formatRate, getElement, resizeChildren,
  setText, updateTable,
} from "./dom.js";

const MAX_TABLE_ROWS = 100;
const MIN_OVERVIEW_NODES = 10;

/** Transactions are in doubt all the time under load, so a partition counts as waiting only after this time. */
const MIN_WAITING_MS = 1500;

/** A backup's command sends a request at least every 10 s. */
const MAX_BACKUP_IDLE_MS = 15_000;

const SEVERITIES = ["bad", "warning", "good", "muted"];
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 1 });

const charts = [
  new Chart(getElement("rate-chart"), [
    { field: "commits_per_s", formatLabel: (rate) => `${formatRate(rate)} commits/s` },
    { field: "records_per_s", formatLabel: (rate) => `${formatRate(rate)} records/s` },
  ], COMPACT_FORMAT.format, 2),
  new Chart(getElement("latency-chart"), [
    { field: "p99_micros", formatLabel: (micros) => `p99 ${formatLatency(micros)}` },
    { field: "p50_micros", formatLabel: (micros) => `p50 ${formatLatency(micros)}` },
  ], formatLatency, 2000),
];

let history = [];
let shownStatus = null;
let isStale = false;
let progressByPartition = new Map();

const compareSeverity = (first, second) => SEVERITIES.indexOf(first.severity) - SEVERITIES.indexOf(second.severity);

function formatRowCount(rowCount, noun) {
  return rowCount > MAX_TABLE_ROWS ? `The table has the first ${MAX_TABLE_ROWS} of ${formatCount(rowCount)} ${noun}.` : "";
}

function showShare(id, count, totalCount, severity) {
  setText(getElement(id), `${formatCount(count)} of ${formatCount(totalCount)}`, severity);
}

function showTraffic(activity) {
  const pointsByTime = new Map(history.map((point) => [point.time_ms, point]));
  for (const point of activity?.history ?? []) {
    // An earlier point can include a node that has since failed, or lack one that has since answered.
    const earlier = pointsByTime.get(point.time_ms);
    if (!earlier || point.complete || (!earlier.complete && point.commits_per_s > earlier.commits_per_s)) {
      pointsByTime.set(point.time_ms, point);
    }
  }
  history = [...pointsByTime.values()].sort((first, second) => first.time_ms - second.time_ms);
  history = history.filter((point) => history.at(-1).time_ms - point.time_ms < 1000 * HISTORY_SECONDS);
  charts.forEach((chart) => chart.showPoints(history, 1000 * activity?.interval_s));
  const point = activity?.history.at(-1);
  setText(getElement("commit-rate"), point ? formatRate(point.commits_per_s) : "–", "");
  setText(getElement("record-rate"),
    point ? `${formatRate(point.records_per_s)} records/s, ${formatBytes(point.bytes_per_s)}/s` : "");
  setText(getElement("latency"), formatLatency(point?.p99_micros), "");
  setText(getElement("median-latency"), point?.p50_micros ? `p50 ${formatLatency(point.p50_micros)}` : "");
}

function describeNodeState(node) {
  if (isStale) {
    return { label: "unknown", severity: "muted" };
  } else if (node.state !== "up") {
    return { label: node.state, severity: { down: "bad", replaced: "muted" }[node.state] ?? "warning" };
  } else if (node.disk !== "ok") {
    return { label: `disk ${node.disk.replace("_", " ")}`, severity: "bad" };
  }
  return node.slow ? { label: "slow", severity: "warning" } : { label: "up", severity: "good" };
}

/** Returns the page of a node, or undefined. A node's HTTP port has the host of its address. */
function findPageUrl(node, httpPort) {
  const url = httpPort && `${location.protocol}//${node.address.replace(/:\d+$/, "")}:${httpPort}/`;
  return url && URL.canParse(url) ? url : undefined;
}

function createNodeRow({ node, label, severity }, traffic) {
  const createCell = (format, value) => createNumberCell(traffic ? format(value) : "–");
  return [
    node.id || node.address,
    node.id === shownStatus.node_id ? `${node.id} (this)` : node.id || "–",
    { text: label, className: severity },
    { text: node.address, href: findPageUrl(node, traffic?.http_port) },
    node.version ?? "–",
    node.zone || "–",
    createCell(formatRate, traffic?.commits_per_s),
    createCell(formatLatency, traffic?.p99_micros),
    createCell(formatRate, traffic?.records_per_s),
    createCell(formatCount, traffic?.connections),
    createNumberCell(node.leader_count),
    createNumberCell(node.replica_count),
    createCell(formatBytes, node.log_bytes),
    createCell(formatBytes, node.free_bytes),
  ];
}

function showNodeTable() {
  const entries = shownStatus.nodes.map((node) => ({ node, ...describeNodeState(node) }));
  const hasOverview = entries.length >= MIN_OVERVIEW_NODES;
  getElement("node-overview").hidden = !hasOverview;
  resizeChildren(getElement("node-map"), "i", entries).forEach((element, index) => {
    const { node, label, severity } = entries[index];
    Object.assign(element, { className: severity, title: `node ${node.id}: ${label}` });
  });
  const filter = hasOverview ? getElement("node-filter").value.trim() : "";
  const matches = entries.filter(({ node, label }) => String(node.id) === filter ||
    (!/^\d+$/.test(filter) && [label, node.address, node.zone, node.version].some((text) => text?.includes(filter))));
  const trafficById = new Map(shownStatus.activity?.nodes.map((traffic) => [traffic.id, traffic]));
  updateTable("nodes", matches.sort(compareSeverity).slice(0, MAX_TABLE_ROWS)
    .map((entry) => createNodeRow(entry, trafficById.get(entry.node.id))));
  setText(getElement("node-note"),
    matches.length === 0 && filter ? "No node matches the filter." : formatRowCount(matches.length, "nodes"));
}

function showNodeTile(status) {
  const members = status.nodes.filter((node) => node.state !== "replaced");
  const upNodes = members.filter((node) => node.version !== undefined);
  const severity = status.state === "unavailable" ? "bad" : "warning";
  showShare("nodes-up", upNodes.length, members.length, upNodes.length < members.length ? severity : "");
  const versions = [...Map.groupBy(upNodes, (node) => node.version)];
  const texts = versions.map(([version, nodes]) =>
    versions.length > 1 ? `${formatCount(nodes.length)} on ${version}` : `version ${version}`);
  setText(getElement("versions"), texts.join(", "), versions.length > 1 ? "note warning" : "note");
}

function describePartitionState(partition) {
  if (!partition.available) return { label: "unavailable", severity: "bad" };
  if (!partition.healthy) return { label: "degraded", severity: "warning" };
  const waitingMs = performance.now() - progressByPartition.get(partition.id).timeMs;
  return waitingMs > MIN_WAITING_MS ? { label: "waiting", severity: "warning" } : { severity: "good" };
}

function showPartitions({ partitions, in_doubt: inDoubtCount = 0 }) {
  progressByPartition = new Map(partitions.map(({ id, published, in_doubt }) => {
    const previous = progressByPartition.get(id);
    const isWaiting = in_doubt > 0 && previous?.in_doubt > 0 && previous.published === published;
    return [id, isWaiting ? previous : { published, in_doubt, timeMs: performance.now() }];
  }));
  const availableCount = partitions.filter((partition) => partition.available).length;
  const degradedCount = partitions.filter((partition) => partition.available && !partition.healthy).length;
  showShare("partitions-available", availableCount, partitions.length, availableCount < partitions.length ? "bad" : "");
  setText(getElement("partitions-note"),
    degradedCount > 0 ? `${formatCount(degradedCount)} degraded, but serving` : `${formatCountOf(inDoubtCount, "transaction")} in doubt`,
    degradedCount > 0 ? "note warning" : "note");

  const listed = partitions.map((partition) => ({ partition, ...describePartitionState(partition) }))
    .filter(({ label }) => label).sort(compareSeverity);
  getElement("partition-panel").hidden = listed.length === 0;
  updateTable("partitions", listed.slice(0, MAX_TABLE_ROWS).map(({ partition, label, severity }) => [
    partition.id,
    partition.id,
    { text: label, className: severity },
    partition.leader || "none",
    partition.replicas.join(", "),
    createNumberCell(formatCount(partition.lag)),
    createNumberCell(formatCount(partition.in_doubt)),
  ]));
  setText(getElement("partition-note"), formatRowCount(listed.length, "partitions"));
}

function createSplitRow({ partition, children, done_replicas: done, total_replicas: total, waits_for: obstacle }) {
  return [
    `split ${partition}`,
    { text: `Split of partition ${partition} into ${children.join(" and ")}`, className: "wrap" },
    { fraction: done / total },
    { text: `${done} of ${total} replicas; waits for ${obstacle}`, className: "wrap" },
  ];
}

function createBackupRow({ id, operation, done_bytes: done, total_bytes: total, idle_ms: idleMs }) {
  const progress = total > 0 ? `${formatBytes(done)} of ${formatBytes(total)}` : "preparing";
  const isIdle = idleMs > MAX_BACKUP_IDLE_MS;
  return [
    id,
    operation === "restore" ? "Restore" : "Backup",
    { fraction: total > 0 ? done / total : 0 },
    {
      text: isIdle ? `${progress}; no request from its command for ${formatCount(idleMs / 1000)} s` : progress,
      className: isIdle ? "wrap warning" : "wrap",
    },
  ];
}

function showTasks({ backups = [], splits = [] } = {}) {
  const rows = [...backups.map(createBackupRow), ...splits.map(createSplitRow)];
  getElement("task-panel").hidden = rows.length === 0;
  updateTable("tasks", rows.slice(0, MAX_TABLE_ROWS));
}

export function showCluster(status) {
  if (status.cluster_id !== shownStatus?.cluster_id) history = [];
  shownStatus = status;
  isStale = false;
  showTraffic(status.activity);
  showNodeTile(status);
  showNodeTable();
  showPartitions(status);
  showTasks(status.activity);
}

/** The tiles and the nodes' states claim to be current, so they must not keep old values. */
export function clearCurrentState() {
  isStale = true;
  if (shownStatus) showNodeTable();
  document.querySelectorAll(".tiles dd").forEach((element) =>
    element.matches(".note") ? setText(element, "") : setText(element, "unknown", "muted"));
}

getElement("node-filter").oninput = showNodeTable;
