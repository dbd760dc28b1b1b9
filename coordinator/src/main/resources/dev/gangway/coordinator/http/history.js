// One table of a job's restarts and of the incidents of the job and the cluster, newest first.
import {createElement, createHeading, createRow, createTable, createText, formatDateTime, formatDuration, updateContent} from './elements.js';

const SEVERITY_BY_KIND = {DELAYED_RESULTS: 'bad', LOG_OUTAGE: 'bad', LOG_NODE_DOWN: 'warning', COORDINATOR_FAILOVER: 'warning'};

function describeIncident({kind, subject, start_ms: startMs, end_ms: endMs, detail}) {
  return {
    key: `${kind} ${subject} ${startMs}`,
    timeMs: startMs,
    kind: createText(SEVERITY_BY_KIND[kind], kind.toLowerCase().replaceAll('_', ' ')),
    duration: endMs === null ? 'ongoing' : endMs === startMs ? '' : formatDuration(endMs - startMs),
    detail,
  };
}

function describeRestart({time_ms: timeMs, planned, stall_ms: stallMs, cause}) {
  return {
    key: `${timeMs} ${cause}`,
    timeMs,
    kind: planned ? createText('muted', 'planned restart') : createText('warning', 'restart after failure'),
    duration: stallMs === null ? 'ongoing' : formatDuration(stallMs),
    detail: cause,
  };
}

/** Without `job`, lists the incidents of `cluster`. */
export function renderHistory(cluster, job) {
  const rows = [...(job ?? cluster).incidents.map(describeIncident), ...(job?.recent_restarts ?? []).map(describeRestart)]
    .sort((first, second) => second.timeMs - first.timeMs)
    .map(({key, timeMs, kind, duration, detail}) => createRow(key, [formatDateTime(timeMs), kind, duration, detail]));
  document.getElementById('history').hidden = rows.length === 0;
  updateContent('history',
    createHeading('History', job ? `restarts in total: ${job.restart_count}, marked ▼ in the charts` : ''),
    createElement('div', {class: 'scroll', tabindex: 0}, createTable(['Time', 'Event', 'Duration', 'Detail'], rows)));
}
