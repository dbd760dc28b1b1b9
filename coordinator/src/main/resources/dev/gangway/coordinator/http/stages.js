// The stage graph: input topic, source, deduplicate, windows and output topics, from left to right.
import {createSvgElement, formatCount, formatPercent} from './elements.js';

const BOX_WIDTH = 200;
const BOX_HEIGHT = 44;
const COLUMN_WIDTH = 290;
const ROW_HEIGHT = 54;
const MAX_LABEL_LENGTH = 24;

function shortenLabel(text) {
  return text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH - 1)}…` : text;
}

function formatRate(perSecond) {
  return perSecond === undefined ? '' : `${formatCount(Math.round(perSecond))}/s`;
}

class Graph {
  element = createSvgElement('svg', {role: 'img', 'aria-label': 'Stage graph'});

  addBox(column, row, kind, title, subtitle) {
    const x = 1 + column * COLUMN_WIDTH;
    const y = 1 + row * ROW_HEIGHT;
    this.element.append(createSvgElement('g', {},
      createSvgElement('title', {}, `${title}, ${subtitle}`),
      createSvgElement('rect', {class: `box ${kind}`, x, y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 6}),
      createSvgElement('text', {class: 'box-title', x: x + 10, y: y + 18}, shortenLabel(title)),
      createSvgElement('text', {x: x + 10, y: y + 35}, shortenLabel(subtitle))));
    return {left: x, right: x + BOX_WIDTH, y: y + BOX_HEIGHT / 2};
  }

  addEdge(from, to, label, severity = '', note = '') {
    const bendX = from.right + 30;
    const labelAttributes = {x: to.left - 6, 'text-anchor': 'end'};
    this.element.append(
      createSvgElement('path', {
        class: `edge ${severity}`,
        d: `M${from.right},${from.y}C${bendX},${from.y} ${from.right},${to.y} ${bendX},${to.y}H${to.left - 2}m-6,-4l6,4l-6,4`,
      }),
      createSvgElement('text', {...labelAttributes, y: to.y - 7}, label),
      createSvgElement('text', {...labelAttributes, y: to.y + 17, class: severity}, note));
  }
}

/** `rowsPerSecond` is by stage id. */
export function createStageGraph(job, rowsPerSecond) {
  const graph = new Graph();
  const inputRate = formatRate(job.metrics?.records_per_second);
  const backpressure = job.metrics?.backpressure_ratio ?? 0;
  const severity = backpressure >= 0.5 ? 'bad' : backpressure >= 0.1 ? 'warning' : '';
  const addSourceEdge = (from, to) =>
    graph.addEdge(from, to, inputRate, severity, job.metrics ? `wait ${formatPercent(backpressure)}` : '');
  const deduplicate = job.stages.find(stage => stage.kind === 'deduplicate');
  const windows = job.stages.filter(stage => stage.kind === 'window');
  const windowColumn = deduplicate ? 3 : 2;
  const addStage = (stage, column, row) => {
    const box = graph.addBox(column, row, 'stage', stage.kind, `by ${stage.key_field}`);
    if (stage.output_topic !== null) {
      const topic = graph.addBox(windowColumn + 1, row, 'topic', stage.output_topic, 'output topic');
      graph.addEdge(box, topic, formatRate(rowsPerSecond[stage.stage_id]));
    }
    return box;
  };

  const source = graph.addBox(1, 0, 'stage', 'source', `${job.parallelism} tasks per stage`);
  graph.addEdge(graph.addBox(0, 0, 'topic', job.input_topic, 'input topic'), source, inputRate);
  const deduplicateBox = deduplicate && addStage(deduplicate, 2, 0);
  if (deduplicateBox) {
    addSourceEdge(source, deduplicateBox);
  }
  const firstWindowRow = deduplicate?.output_topic ? 1 : 0;
  windows.forEach((stage, index) => {
    const box = addStage(stage, windowColumn, firstWindowRow + index);
    if (deduplicateBox) {
      graph.addEdge(deduplicateBox, box, deduplicate.output_topic ? formatRate(rowsPerSecond[deduplicate.stage_id]) : '');
    } else {
      addSourceEdge(source, box);
    }
  });
  const height = (Math.max(1, firstWindowRow + windows.length) - 1) * ROW_HEIGHT + BOX_HEIGHT + 2;
  graph.element.setAttribute('viewBox', `0 0 ${(windowColumn + 1) * COLUMN_WIDTH + BOX_WIDTH + 2} ${height}`);
  return graph.element;
}
