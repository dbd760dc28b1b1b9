// Polls the coordinator once a second and renders the page.
import {renderHotSpots} from './capacity.js';
import {createChart} from './chart.js';
import {createCoordinatorLinks, probeOtherCoordinators} from './coordinators.js';
import {
  createElement, createHeading, createRow, createTable, createText,
  formatBytes, formatCount, formatDuration, formatExactCount, formatPercent, formatQuantity, formatTime, updateContent,
} from './elements.js';
import {renderHistory} from './history.js';
import {renderNodes} from './nodes.js';
import {createStageGraph} from './stages.js';

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 2500;
const MIN_INCIDENT_MS = 1000;
const MAX_TILE_LENGTH = 10;
const SEVERITY_BY_STATE = {RECOVERING: 'warning', WAITING_FOR_SLOTS: 'warning', FAILED: 'bad'};
const SEVERITY_BY_TIMELINESS = {ON_TIME: 'good', DELAYED: 'warning', UNKNOWN: 'warning', NO_DEADLINE: 'muted'};
const UNKNOWN_HEADLINE = 'It is unknown whether results are on time';
const CHARTS = [
  {title: 'Results lag', series: [{field: 'results_lag_ms', label: ''}], formatValue: formatDuration},
  {
    title: 'Output latency',
    series: [{field: 'latency_p99_ms', label: 'P99'}, {field: 'latency_p50_ms', label: 'P50'}],
    formatValue: formatDuration,
  },
  {title: 'Input lag', series: [{field: 'input_lag', label: 'records'}], formatValue: formatCount},
  {title: 'Throughput', series: [{field: 'records_per_second', label: 'records/s'}], formatValue: formatCount},
];

let lastModel = null;
/** The monotonic start time of the first refresh without an active coordinator; null while there is one. */
let outageStartMs = null;

function formatState(state) {
  return state.replaceAll('_', ' ');
}

/** Measurements change at every refresh, so a screen reader announces only changes of the other text. */
function createLiveText(text) {
  return text.split(/(\b(?<![-\w])\d[\d,.]*(?: (?:ms|s|min|h|d)\b)?)/)
    .map((part, index) => (index % 2 === 0 ? part : createElement('span', {'aria-live': 'off'}, part)));
}

function createWarning(text) {
  return createElement('p', {class: 'warning'}, ...createLiveText(text));
}

/** The first element of the page, and its title. */
function renderVerdict(severity, headline, detail, ...extras) {
  document.title = `${headline} · Gangway`;
  document.getElementById('verdict').className = `panel ${severity}`;
  updateContent('verdict',
    createElement('strong', {}, ...createLiveText(headline)), createElement('p', {}, ...createLiveText(detail)), ...extras);
}

function listJobWarnings(job) {
  return [
    ...job.warnings.map(warning => `Warning: ${warning}`),
    ...job.coverage.map(limit => `Coverage: ${limit.detail}.`),
    ...job.absent_fields.map(field => `No record has had a value in ${field}.`),
  ];
}

function selectSeverity(job, warningCount) {
  const {state, delayed_for_ms: delayedForMs} = job.timeliness;
  if (job.state === 'FAILED' || delayedForMs >= MIN_INCIDENT_MS) {
    return 'bad';
  }
  return warningCount > 0 ? 'warning' : SEVERITY_BY_TIMELINESS[state];
}

function formatHeadline(job, warningCount) {
  const {state, delayed_for_ms: delayedForMs} = job.timeliness;
  if (state === 'DELAYED') {
    return `Results have been delayed for ${formatDuration(delayedForMs)}`;
  } else if (job.state === 'FAILED') {
    return 'The job has failed';
  } else if (job.warnings.length > 0) {
    return job.warnings[0].split(';')[0];
  }
  const verdict = {ON_TIME: 'Results are on time', UNKNOWN: UNKNOWN_HEADLINE, NO_DEADLINE: 'Results have no deadline'}[state];
  return warningCount === 0 ? verdict : `${verdict}, with ${formatQuantity(warningCount, 'warning')}`;
}

function renderTimeliness(job, clusterWarnings) {
  const {lag_ms: lagMs, allowed_lag_ms: allowedLagMs, cause} = job.timeliness;
  const lag = lagMs === null ? '' : `Rows are ${formatDuration(lagMs)} behind the log's clock; `
    + `up to ${formatDuration(allowedLagMs)} is on time.`;
  // A healthy job has short holds all the time.
  const detail = cause === '' ? lag : `Cause: ${cause}. ${lag} ${describeHold(job.watermark_holder)}`;
  const warnings = [...listJobWarnings(job), ...clusterWarnings];
  renderVerdict(selectSeverity(job, warnings.length), `${job.name}: ${formatHeadline(job, warnings.length)}`, detail, ...warnings.map(createWarning));
}

/** What is wrong beyond the selected job. */
function listClusterWarnings(cluster, selectedJob) {
  const degradations = cluster.degradations.filter(({job}) => job !== selectedJob?.name)
    .map(({job, detail}) => (job === null ? detail : `job ${job}: ${detail}`));
  return [...(cluster.waiting_for === null ? [] : [cluster.waiting_for]), ...cluster.warnings, ...degradations]
    .map(warning => `Warning: ${warning}`);
}

function createTile(title, value, note, severity = '') {
  return createElement('div', {class: 'panel'},
    createText('muted', title), createElement('strong', {class: value.length > MAX_TILE_LENGTH ? `${severity} long` : severity}, value), createText('muted', note));
}

function describeHold(holder) {
  if (holder === null || holder.hold === null) {
    return '';
  }
  const producer = holder.producer_id === null ? '' : `, producer ${holder.producer_id}`;
  return `The watermark is held by partition ${holder.partition}${producer} (${formatState(holder.hold.cause)}).`;
}

/** RECOVERING is also the state of a new job and of a planned restart. */
function describeState(job) {
  if (job.state === 'RECOVERING' && (job.recent_restarts.at(-1)?.planned ?? true)) {
    return {label: job.restart_count === 0 ? 'STARTING' : 'RESTARTING', severity: ''};
  }
  return {label: formatState(job.state), severity: SEVERITY_BY_STATE[job.state]};
}

function createTiles(job) {
  const {metrics, totals} = job;
  const exceptions = ['late', 'expired', 'future', 'malformed'].filter(name => totals[name] > 0);
  const {label, severity} = describeState(job);
  const stateTile = createTile('State', label, job.reason || `attempt ${job.attempt}, ${formatQuantity(job.running_tasks, 'task')}`, severity);
  const totalTiles = [
    createTile('Total records', formatExactCount(totals.valid + totals.expired + totals.future + totals.malformed),
      `${formatQuantity(totals.duplicate, 'duplicate')} dropped`),
    createTile('Total not on time', formatExactCount(exceptions.reduce((sum, name) => sum + totals[name], 0)),
      exceptions.map(name => `${formatExactCount(totals[name])} ${name}`).join(', ')),
    ...(job.corrections === null ? [] : [createTile('Corrections', formatExactCount(job.correction_count),
      `in this attempt, to topic ${job.corrections.output_topic}`)]),
  ];
  const backfillTile = job.backfill_ratio === null ? null
    : createTile('Backfill', formatPercent(Math.min(job.backfill_ratio, 0.99)), 'of the records have their rows');
  if (metrics === null) {
    return [stateTile, backfillTile ?? '', ...totalTiles];
  }
  return [
    stateTile,
    backfillTile ?? createTile('Output latency, P99', formatDuration(metrics.output_latency?.p99_ms),
      metrics.commit_latency === null ? 'no rows became durable recently'
        : `commit ${formatDuration(metrics.commit_latency.p99_ms)}, epoch ${formatDuration(metrics.epoch_interval_ms)}`),
    createTile('Records per second', formatCount(metrics.records_per_second), `unread: ${formatCount(metrics.input_lag)}`),
    createTile('Results lag', formatDuration(job.timeliness.lag_ms), `limit ${formatDuration(job.timeliness.allowed_lag_ms)}`,
      job.timeliness.state === 'DELAYED' ? 'bad' : ''),
    ...totalTiles,
    createTile('State size', formatBytes(metrics.state_bytes), `retained ids: ${formatCount(metrics.retained_id_count)}`),
  ];
}

function describeStages(metrics) {
  return metrics === null ? 'no tasks'
    : `backpressure: ${formatPercent(metrics.backpressure_ratio)} · highest worker utilization: ${formatPercent(metrics.busy_ratio)}`;
}

function renderCopies(job) {
  const rows = job.copies.map(copy => createRow(copy.index, [
    String(copy.index),
    createText(copy.current ? '' : 'warning', copy.state === 'RUNNING' && !copy.current ? 'CATCHING UP' : formatState(copy.state)),
    String(copy.running_tasks),
    String(copy.workers.length),
    String(copy.restart_count),
    copy.reason,
  ]));
  document.getElementById('copies').hidden = rows.length < 2;
  updateContent('copies',
    createHeading('Copies', 'the first append of a row wins'),
    createTable(['Copy', 'State', 'Tasks', 'Workers', 'Restarts', 'Reason'], rows));
}

function renderJob(job, model) {
  updateContent('tiles', ...createTiles(job));
  updateContent('stage-summary', describeStages(job.metrics));
  updateContent('stages', createStageGraph(job));
  updateContent('charts', ...CHARTS.map(chart => createChart(chart, model.samples, job.recent_restarts, model.time_ms)));
  renderCopies(job);
  renderHotSpots(job);
}

function renderCluster(model) {
  const {cluster, jobs} = model.view;
  const selectedJob = jobs.findLast(job => job.name === model.selected_job);
  const warnings = listClusterWarnings(cluster, selectedJob);
  updateContent('cluster', `${cluster.leader_id} · ${formatTime(model.time_ms)}`);
  updateContent('jobs', ...jobs.map(job => createElement('a',
    {
      'data-key': job.name,
      href: `?job=${encodeURIComponent(job.name)}`,
      title: formatState(job.timeliness.state).toLowerCase(),
      ...(job === selectedJob ? {'aria-current': 'page'} : {}),
    },
    createText(selectSeverity(job, listJobWarnings(job).length), '● '), job.name)));
  document.getElementById('job').hidden = !selectedJob;
  const requestedName = new URLSearchParams(location.search).get('job');
  if (selectedJob) {
    renderTimeliness(selectedJob, warnings);
    renderJob(selectedJob, model);
  } else if (requestedName) {
    renderVerdict('warning', 'No such job', `The cluster has no job named ${requestedName}.`, ...warnings.map(createWarning));
  } else {
    renderVerdict(warnings.length > 0 ? 'warning' : 'muted', 'No job has been submitted', '', ...warnings.map(createWarning));
  }
  renderHistory(cluster, selectedJob);
  renderNodes(cluster);
}

/** `model` is null if this coordinator does not respond. Goes to another coordinator, or explains why there is no data. */
async function handleMissingStatus(model) {
  const coordinator = model?.view.coordinator;
  const others = lastModel === null ? [] : await probeOtherCoordinators(lastModel);
  const target = others.find(({id, reachable}) => reachable && (model === null || id === coordinator.leader_id));
  let detail = 'This coordinator does not respond.';
  if (others.some(({id}) => id === coordinator?.leader_id)) {
    // Without a majority, a standby never learns of a successor, so the leader that it names may have ended.
    detail = `${coordinator.node_id} is a standby. The last active coordinator that it knows of is ${coordinator.leader_id}.`;
  } else if (model !== null) {
    detail = `There is no active coordinator. ${coordinator.node_id}: ${coordinator.recovery_status ?? 'waiting for an election'}.`;
  }
  detail += ` This page has had no status for ${formatDuration(performance.now() - outageStartMs)}.`;
  renderVerdict('bad', UNKNOWN_HEADLINE, detail, createElement('p', {class: 'links'}, ...createCoordinatorLinks(others)));
  if (target) {
    location.replace(target.url);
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
  try {
    const requestStartMs = performance.now();
    const model = await fetchModel();
    const current = model?.view.coordinator.leader ?? false;
    lastModel = model ?? lastModel;
    outageStartMs = current ? null : outageStartMs ?? requestStartMs;
    document.body.classList.toggle('stale', !current);
    if (current) {
      renderCluster(model);
    } else {
      await handleMissingStatus(model);
    }
  } finally {
    setTimeout(refreshPage, POLL_INTERVAL_MS);
  }
}

refreshPage();
