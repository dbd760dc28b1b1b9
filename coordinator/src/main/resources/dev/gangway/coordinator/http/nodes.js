// Slots and node health: one cell for each worker, and one row for each other node.
import {
  createElement, createHeading, createTable, createText, formatBytes, formatDuration, replaceContent,
} from './elements.js';

const HIGH_MEMORY_RATIO = 0.85;
const MAX_LISTED_PROBLEMS = 10;

function selectSeverity(node) {
  return {UP: 'good', DOWN: 'bad'}[node.state] ?? 'warning';
}

function createStateText(node) {
  return createText(selectSeverity(node), node.state);
}

function createWorkerCell(worker) {
  const memoryRatio = worker.memory_limit_bytes > 0 ? worker.state_bytes / worker.memory_limit_bytes : 0;
  const memoryBar = createElement('div', {class: memoryRatio >= HIGH_MEMORY_RATIO ? 'memory high' : 'memory'});
  memoryBar.style.width = `${Math.min(100, 100 * memoryRatio)}%`;
  const title = `${worker.id} on ${worker.host}: ${worker.state}\n`
    + `${worker.used_slot_count} of ${worker.slot_count} slots\n`
    + `state ${formatBytes(worker.state_bytes)} of ${formatBytes(worker.memory_limit_bytes)}`;
  const className = worker.state !== 'UP' ? selectSeverity(worker) : worker.used_slot_count > 0 ? 'used' : '';
  const label = worker.id.match(/\d{1,4}$/)?.[0] ?? worker.id.slice(-4);
  return createElement('div', {class: `worker ${className}`, title}, label, memoryBar);
}

function renderWorkers(cluster) {
  const workers = cluster.nodes.filter(node => node.role === 'worker')
    .sort((first, second) => first.id.localeCompare(second.id, 'en', {numeric: true}));
  const problems = workers.filter(worker => worker.state !== 'UP');
  const problemRows = problems.slice(0, MAX_LISTED_PROBLEMS)
    .map(worker => [worker.id, createStateText(worker), worker.detail ?? '']);
  replaceContent('workers',
    createHeading('Workers', `${workers.length - problems.length} of ${workers.length} up · `
      + `${cluster.free_slots} of ${cluster.total_slots} slots free · shaded: has tasks · bar: memory`),
    createElement('div', {class: 'worker-grid'}, ...workers.map(createWorkerCell)),
    problems.length > 0 ? createTable(['Worker', 'State', 'Detail'], problemRows) : '');
}

function createServerRow(node) {
  const isLiveLogNode = node.role === 'log' && node.alive;
  return [
    node.id,
    createStateText(node),
    node.role === 'log' ? `leads ${node.led_shard_count} of ${node.replica_count}` : node.leader ? 'active' : 'standby',
    isLiveLogNode ? formatBytes(node.free_disk_bytes) : '',
    node.disk_remaining_ms == null ? '' : formatDuration(node.disk_remaining_ms),
    isLiveLogNode ? formatDuration(node.clock_offset_ms) : '',
    node.detail ?? '',
  ];
}

function renderServers(cluster) {
  const heading = createHeading('Coordinators and log', `shards: ${cluster.shards.length}`);
  if (cluster.under_replicated_shard_count > 0) {
    heading.append(createText('legend warning', `${cluster.under_replicated_shard_count} under-replicated`));
  }
  if (cluster.unavailable_shard_count > 0) {
    heading.append(createText('legend bad', `${cluster.unavailable_shard_count} unavailable`));
  }
  const warnings = cluster.warnings.map(warning => createElement('p', {}, createText('warning', warning)));
  replaceContent('servers', heading, ...warnings, createTable(
    ['Node', 'State', 'Role', 'Free disk', 'Disk lasts', 'Clock offset', 'Detail'],
    cluster.nodes.filter(node => node.role !== 'worker').map(createServerRow)));
}

export function renderNodes(cluster) {
  renderWorkers(cluster);
  renderServers(cluster);
}
