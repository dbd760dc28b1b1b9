// Polls the coordinator once a second and renders the page.
import {createChart} from './chart.js';
import {
  createElement, createHeading, createTable, createText,
  formatBytes, formatCount, formatDuration, formatPercent, formatTime, replaceContent,
} from './elements.js';
import {renderNodes} from './nodes.js';
import {createStageGraph} from './stages.js';

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const MAX_LISTED_RESTARTS = 5;
const SEVERITY_BY_STATE = {RUNNING: 'good', RECOVERING: 'warning', WAITING_FOR_SLOTS: 'warning', FAILED: 'bad'};
const CHARTS = [
  {
    title: 'Output latency',
    series: [{field: 'latency_p99_ms', label: 'P99'}, {field: 'latency_p50_ms', label: 'P50'}],
    formatValue: formatDuration,
  },
  {title: 'Watermark lag', series: [{field: 'watermark_lag_ms', label: ''}], formatValue: formatDuration},
  {title: 'Input lag', series: [{field: 'input_lag', label: 'records'}], formatValue: formatCount},
  {title: 'Throughput', series: [{field: 'records_per_second', label: 'records/s'}], formatValue: formatCount},
];

let coordinatorUrls = {};

function createTile(title, value, note, severity = '') {
  return createElement('div', {class: 'panel'},
    createText('muted', title), createElement('strong', {class: severity}, value), createText('muted', note));
}

function describeWatermarkHolder(holder) {
  if (holder === null) {
    return '';
  }
  const cause = holder.hold === null ? '' : ` (${holder.hold.cause.replaceAll('_', ' ')})`;
  const producer = holder.producer_id === null ? '' : `, producer ${holder.producer_id}`;
  return `held by partition ${holder.partition}${producer}${cause}`;
}

function createTiles(job) {
  const metrics = job.metrics;
  const stateTile = createTile('State', job.state.replaceAll('_', ' '),
    job.reason || `attempt ${job.attempt}, ${job.running_tasks} tasks`, SEVERITY_BY_STATE[job.state]);
  if (metrics === null) {
    return [stateTile];
  }
  const exceptionCounts = ['late', 'expired', 'future', 'malformed'].map(name => [name, metrics[`${name}_count`]]);
  return [
    stateTile,
    createTile('Output latency, P99', formatDuration(metrics.output_latency.p99_ms),
      `commit ${formatDuration(metrics.commit_latency.p99_ms)}, epoch ${formatDuration(metrics.epoch_interval_ms)}`),
    createTile('Records per second', formatCount(Math.round(metrics.records_per_second)),
      `${formatCount(metrics.duplicate_count)} duplicates dropped`),
    createTile('Watermark lag', formatDuration(metrics.watermark_lag_ms), describeWatermarkHolder(job.watermark_holder)),
    createTile('Not on time, with copies', formatCount(exceptionCounts.reduce((sum, [, count]) => sum + count, 0)),
      exceptionCounts.filter(([, count]) => count > 0).map(([name, count]) => `${formatCount(count)} ${name}`).join(', ')),
    createTile('State size', formatBytes(metrics.state_bytes), `${formatCount(metrics.retained_id_count)} ids retained`),
  ];
}

function describeStages(metrics) {
  if (metrics === null) {
    return 'no tasks';
  }
  return `backpressure ${formatPercent(metrics.backpressure_ratio)} · busiest worker ${formatPercent(metrics.busy_ratio)} busy`
    + (metrics.slowest_worker === null ? '' : ` · slowest: ${metrics.slowest_worker}`);
}

function renderRestarts(job) {
  const rows = job.recent_restarts.slice(-MAX_LISTED_RESTARTS).reverse().map(restart => [
    formatTime(restart.time_ms),
    restart.node ?? '',
    restart.stall_ms === null ? 'ongoing' : formatDuration(restart.stall_ms),
    restart.cause,
  ]);
  document.getElementById('restarts').hidden = rows.length === 0;
  replaceContent('restarts',
    createHeading('Restarts', `${job.restart_count} in total, marked ▼ in the charts`),
    createTable(['Time', 'Node', 'Stall', 'Cause'], rows));
}

function renderCopies(job) {
  const rows = job.copies.map(copy => [
    String(copy.index),
    createText(copy.current ? 'good' : 'warning',
      copy.state === 'RUNNING' && !copy.current ? 'CATCHING UP' : copy.state.replaceAll('_', ' ')),
    `${copy.running_tasks} on ${copy.workers.length} workers`,
    String(copy.restart_count),
    copy.reason,
  ]);
  document.getElementById('copies').hidden = rows.length < 2;
  replaceContent('copies',
    createHeading('Copies', 'the first append of a row wins'),
    createTable(['Copy', 'State', 'Tasks', 'Restarts', 'Reason'], rows));
}

function renderJob(job, model) {
  replaceContent('tiles', ...createTiles(job));
  replaceContent('stage-summary', describeStages(job.metrics));
  replaceContent('stages', createStageGraph(job, (job.metrics && model.samples.at(-1)?.rows_per_second) ?? {}));
  replaceContent('charts', ...CHARTS.map(chart => createChart(chart, model.samples, job.recent_restarts, model.time_ms)));
  renderCopies(job);
  renderRestarts(job);
}

function renderCluster(model) {
  const {cluster, jobs} = model.view;
  const selectedJob = jobs.find(job => job.name === model.selected_job);
  replaceContent('cluster', `${cluster.leader_id} · ${formatTime(model.time_ms)}`);
  replaceContent('jobs', ...jobs.map(job => createElement('a',
    {href: `?job=${encodeURIComponent(job.name)}`, ...(job === selectedJob ? {'aria-current': 'page'} : {})},
    createText(SEVERITY_BY_STATE[job.state] ?? 'muted', '● '), job.name)));
  document.getElementById('job').hidden = !selectedJob;
  document.getElementById('no-job').hidden = Boolean(selectedJob);
  if (selectedJob) {
    renderJob(selectedJob, model);
  }
  renderNodes(cluster);
}

/** With a message, dims the last data and links to every coordinator. */
function showNotice(message) {
  const links = Object.entries(coordinatorUrls).map(([id, url]) => createElement('a', {href: url + location.search}, id));
  replaceContent('notice', message, ...links);
  document.getElementById('notice').hidden = message === '';
  document.querySelector('main').classList.toggle('stale', message !== '');
}

function renderModel(model) {
  const coordinator = model.view.coordinator;
  coordinatorUrls = model.coordinator_urls;
  if (coordinator.leader) {
    renderCluster(model);
    showNotice('');
  } else if (coordinator.leader_id !== coordinator.node_id && Object.hasOwn(coordinatorUrls, coordinator.leader_id)) {
    location.replace(coordinatorUrls[coordinator.leader_id] + location.search);
  } else {
    showNotice(`There is no active coordinator. ${coordinator.node_id}: ${coordinator.recovery_status ?? 'waiting for an election'}.`);
  }
}

async function fetchModel() {
  try {
    const response = await fetch(`dashboard.json${location.search}`, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    // A producer id has more digits than a JavaScript number holds.
    const keepProducerId = (key, value, context) => (key === 'producer_id' && value !== null ? context?.source ?? value : value);
    return response.ok ? JSON.parse(await response.text(), keepProducerId) : null;
  } catch {
    return null;
  }
}

async function refreshPage() {
  const model = await fetchModel();
  setTimeout(refreshPage, POLL_INTERVAL_MS);
  if (model === null) {
    showNotice('This coordinator does not respond, so the data is old. Try another:');
  } else {
    renderModel(model);
  }
}

refreshPage();
