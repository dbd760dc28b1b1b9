// Where the load is highest: the busiest workers, input partitions and key groups.
import {
  createHeading, createRow, createTable, createText, formatBytes, formatCount, formatPercent, updateContent,
} from './elements.js';

export const HIGH_RATIO = 0.85;
const LISTED_WORKER_COUNT = 3;

function createRatioText(ratio, text) {
  return createText(ratio >= HIGH_RATIO ? 'bad' : '', text);
}

/** A saturated event loop is a limit too, however many cores are idle. */
export function computeCpuRatio({usage}) {
  return usage === null ? 0 : Math.max(usage.busiest_thread_ratio, usage.cpu_cores / usage.core_count);
}

export function createCpuText(node) {
  const {usage} = node;
  return usage === null ? '' : createRatioText(computeCpuRatio(node),
    `${usage.cpu_cores.toFixed(2)} of ${usage.core_count}, thread ${formatPercent(usage.busiest_thread_ratio)}`);
}

export function createBytesText(usedBytes, limitBytes) {
  return createRatioText(usedBytes / limitBytes, `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`);
}

/** The workers with the highest CPU use, and those with the highest memory use. */
export function createBusiestWorkers(workers) {
  const listHighest = computeRatio => workers.filter(worker => worker.alive)
    .sort((first, second) => computeRatio(second) - computeRatio(first)).slice(0, LISTED_WORKER_COUNT);
  const busiest = new Set([...listHighest(computeCpuRatio), ...listHighest(worker => worker.state_bytes / worker.memory_limit_bytes)]);
  return busiest.size === 0 ? '' : createTable(['Busiest workers', 'CPU cores', 'State memory'], [...busiest].map(worker =>
    createRow(worker.id, [worker.id, createCpuText(worker), createBytesText(worker.state_bytes, worker.memory_limit_bytes)])));
}

export function renderHotSpots(job) {
  const spots = job.metrics === null ? [] : [...job.metrics.hottest_partitions, ...job.metrics.hottest_key_groups];
  const rows = spots.map((spot, index) => createRow(index, [
    spot.output_topic ?? job.input_topic,
    `${spot.output_topic === null ? 'partition' : 'key group'} ${spot.index}`,
    spot.worker,
    formatCount(spot.events_per_second),
    `${Number((100 * spot.share).toPrecision(2))}%`,
  ]));
  document.getElementById('hot-spots').hidden = rows.length === 0;
  updateContent('hot-spots', createHeading('Hottest partitions and key groups', 'in the last second'),
    createTable(['Topic', 'Part', 'Worker', 'Events/s', 'Share'], rows));
}
