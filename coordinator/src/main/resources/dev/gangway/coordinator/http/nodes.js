// Slots and node health: one cell for each worker, and one row for each other node.
import {HIGH_RATIO, computeCpuRatio, createBusiestWorkers, createBytesText, createCpuText} from './capacity.js';
import {
  createElement, createHeading, createRow, createTable, createText, formatBytes, formatDuration, updateContent,
} from './elements.js';

const MAX_LISTED_PROBLEMS = 10;

function selectSeverity(node) {
  return {UP: 'good', DOWN: 'bad'}[node.state] ?? 'warning';
}

function createStateText(node) {
  return createText(selectSeverity(node), node.state);
}

/** The number at the end of each id if those differ, and otherwise the whole ids. */
function selectLabels(workers) {
  const numbers = workers.map(worker => worker.id.match(/\d{1,4}$/)?.[0]);
  return numbers.includes(undefined) || new Set(numbers).size < workers.length ? workers.map(worker => worker.id) : numbers;
}

function createBar(className, ratio) {
  const bar = createElement('div', {class: ratio >= HIGH_RATIO ? `${className} high` : className});
  bar.style.width = `${Math.min(100, 100 * ratio)}%`;
  return bar;
}

function createWorkerCell(worker, label) {
  const memoryRatio = worker.memory_limit_bytes > 0 ? worker.state_bytes / worker.memory_limit_bytes : 0;
  const title = `${worker.id} on ${worker.host}: ${worker.state}\n`
    + `${worker.used_slot_count} of ${worker.slot_count} slots\n`
    + (worker.alive ? `state ${formatBytes(worker.state_bytes)} of ${formatBytes(worker.memory_limit_bytes)}` : '')
    + (worker.usage === null ? '' : `\nCPU cores ${createCpuText(worker).textContent}`);
  const className = worker.state !== 'UP' ? selectSeverity(worker) : worker.used_slot_count > 0 ? 'used' : '';
  return createElement('div', {class: `worker ${className}`, 'data-key': worker.id, title}, label, createBar('cpu', computeCpuRatio(worker)), createBar('memory', memoryRatio));
}

function renderWorkers(cluster) {
  const workers = cluster.nodes.filter(node => node.role === 'worker')
    .sort((first, second) => first.id.localeCompare(second.id, 'en', {numeric: true}));
  const problems = workers.filter(worker => worker.state !== 'UP');
  const problemRows = problems.slice(0, MAX_LISTED_PROBLEMS)
    .map(worker => createRow(worker.id, [worker.id, createStateText(worker), worker.detail ?? '']));
  const labels = selectLabels(workers);
  updateContent('workers',
    createHeading('Workers', `${workers.length - problems.length} of ${workers.length} up · `
      + `${cluster.free_slots} of ${cluster.total_slots} slots free · shaded: has tasks · bars: CPU, memory`),
    createElement('div', {class: 'worker-grid'}, ...workers.map((worker, index) => createWorkerCell(worker, labels[index]))),
    createBusiestWorkers(workers),
    problems.length > 0 ? createTable(['Worker', 'State', 'Detail'], problemRows) : '');
}

// As the cluster's warning.
const DISK_WARNING_MS = 24 * 3600e3;

/** A log node refuses producers well before its disk is full, and then reports no remaining time. */
function createDiskCells({total_disk_bytes: totalBytes, free_disk_bytes: freeBytes, disk_remaining_ms: remainingMs}) {
  const severity = remainingMs === 0 ? 'bad' : remainingMs !== null && remainingMs < DISK_WARNING_MS ? 'warning' : '';
  const usage = createBytesText(totalBytes - freeBytes, totalBytes);
  usage.className ||= severity;
  return [usage, createText(severity, remainingMs === null ? 'no growth' : remainingMs === 0 ? 'refuses producers' : formatDuration(remainingMs))];
}

function createServerRow(node) {
  const formatLogValue = text => (node.role !== 'log' ? '' : node.alive ? text : 'unknown');
  const coordinatorRole = node.leader ? 'active' : node.alive ? 'standby' : '';
  return createRow(node.id, [
    node.id,
    createStateText(node),
    node.role === 'log' ? `leads ${node.led_shard_count} of ${node.replica_count}` : coordinatorRole,
    createCpuText(node),
    node.usage === null ? '' : `${formatBytes(node.usage.heap_bytes)} of ${formatBytes(node.usage.heap_limit_bytes)}`,
    ...createDiskCells(node).map(formatLogValue),
    formatLogValue(formatDuration(node.clock_offset_ms)),
    node.detail ?? '',
  ]);
}

/** One row for each distinct detail, such as a replica that is being copied. */
function createShardRows(shards) {
  return [...new Set(shards.map(shard => shard.detail))].filter(detail => detail !== null).slice(0, MAX_LISTED_PROBLEMS)
    .map(detail => {
      const ids = shards.filter(shard => shard.detail === detail).map(shard => shard.id);
      return createRow(ids[0], [ids.length > MAX_LISTED_PROBLEMS ? `${ids.length} shards` : ids.join(', '), detail]);
    });
}

function renderServers(cluster) {
  const heading = createHeading('Coordinators and log', `shards: ${cluster.shards.length}`);
  if (cluster.under_replicated_shard_count > 0) {
    heading.append(createText('legend warning', `${cluster.under_replicated_shard_count} under-replicated`));
  }
  if (cluster.unavailable_shard_count > 0) {
    heading.append(createText('legend bad', `${cluster.unavailable_shard_count} unavailable`));
  }
  const shardRows = createShardRows(cluster.shards);
  updateContent('servers', heading, createTable(
    ['Node', 'State', 'Role', 'CPU cores', 'Heap', 'Disk', 'Disk lasts', 'Clock offset', 'Detail'],
    cluster.nodes.filter(node => node.role !== 'worker').map(createServerRow)),
    shardRows.length > 0 ? createTable(['Shards', 'Replicas'], shardRows) : '');
}

export function renderNodes(cluster) {
  document.getElementById('workers').hidden = false;
  document.getElementById('servers').hidden = false;
  renderWorkers(cluster);
  renderServers(cluster);
}
