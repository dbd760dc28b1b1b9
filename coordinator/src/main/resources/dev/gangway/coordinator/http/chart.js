// A line chart over time, with a dashed line at each restart.
import {createElement, createSvgElement, createText, formatTime} from './elements.js';

const WIDTH = 330;
const HEIGHT = 150;
const PLOT = {left: 64, right: WIDTH - 4, top: 14, bottom: HEIGHT - 18};
const MIN_SPAN_MS = 60e3;
const MAX_SPAN_MS = 600e3;
// Samples further apart than this are not joined, because the value was unknown in between.
const MAX_GAP_MS = 3000;

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find(factor => factor * magnitude >= value);
}

function createPathData(allSamples, field, toX, toY) {
  return allSamples.filter(sample => sample[field] !== null).map((sample, index, samples) => {
    const joined = index > 0 && sample.time_ms - samples[index - 1].time_ms <= MAX_GAP_MS;
    return `${joined ? 'L' : 'M'}${toX(sample.time_ms).toFixed(1)},${toY(sample[field]).toFixed(1)}h0`;
  }).join('');
}

/** `series` is a list of {field, label}; `field` names a number in each sample, or null if it is unknown. */
export function createChart({title, series, formatValue}, allSamples, restarts, nowMs) {
  const samples = allSamples.filter(sample => nowMs - sample.time_ms <= MAX_SPAN_MS);
  const startMs = Math.min(nowMs - MIN_SPAN_MS, samples[0]?.time_ms ?? nowMs);
  const maxValue = roundUp(Math.max(2, ...series.flatMap(({field}) => samples.map(sample => sample[field]))));
  const toX = timeMs => PLOT.left + (PLOT.right - PLOT.left) * (timeMs - startMs) / (nowMs - startMs);
  const toY = value => PLOT.bottom - (PLOT.bottom - PLOT.top) * Math.max(0, value) / maxValue;

  const chart = createSvgElement('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': title});
  for (const value of [0, maxValue / 2, maxValue]) {
    const y = toY(value);
    chart.append(
      createSvgElement('line', {class: 'grid-line', x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
      createSvgElement('text', {x: PLOT.left - 5, y: y + 4, 'text-anchor': 'end'}, formatValue(value)));
  }
  chart.append(
    createSvgElement('text', {x: PLOT.left, y: HEIGHT - 3}, formatTime(startMs)),
    createSvgElement('text', {x: PLOT.right, y: HEIGHT - 3, 'text-anchor': 'end'}, formatTime(nowMs)));
  for (const restart of restarts.filter(({time_ms}) => time_ms >= startMs)) {
    const x = toX(restart.time_ms);
    chart.append(
      createSvgElement('line', {class: restart.planned ? 'restart planned' : 'restart', x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom},
        createSvgElement('title', {}, restart.cause)),
      createSvgElement('text', {class: restart.planned ? '' : 'restart-label', x, y: PLOT.top - 3, 'text-anchor': 'middle'}, '▼'));
  }
  chart.append(...series.map(({field}, index) =>
    createSvgElement('path', {class: `series series-${index}`, d: createPathData(samples, field, toX, toY)})));

  const legend = series.map(({label}, index) => createText(`legend series-${index}`, label));
  return createElement('div', {class: 'panel'}, createElement('h2', {}, title, ...legend), chart);
}
