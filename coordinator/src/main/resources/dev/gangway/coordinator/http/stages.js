// The stage graph: input topic, source, deduplicate, windows and output topics, from left to right.
import {createSvgElement, formatCount, formatPercent, formatQuantity} from './elements.js';

const BOX_WIDTH = 200;
const BOX_PADDING = 12;
const COLUMN_WIDTH = 290;
const ROW_GAP = 10;
const LINE_HEIGHT = 16;
// In the monospace font of the boxes.
const LINE_PATTERN = /.{1,23}/gsu;

function splitLines(text) {
  return text.match(LINE_PATTERN) ?? [];
}

function formatRate(perSecond) {
  return perSecond === undefined || perSecond === null ? '' : `${formatCount(perSecond)}/s`;
}

/** Names are wrapped, never shortened, so every box has the height of the longest one and of one more line. */
function computeBoxHeight(job) {
  const names = [job.input_topic, ...job.stages.flatMap(stage => [stage.output_topic ?? '', `by ${stage.key_field}`])];
  return BOX_PADDING + LINE_HEIGHT * (1 + Math.max(...names.map(name => splitLines(name).length)));
}

class Graph {
  element = createSvgElement('svg', {role: 'img', 'aria-label': 'Stage graph'});

  constructor(boxHeight) {
    this.boxHeight = boxHeight;
  }

  addBox(column, row, kind, title, subtitle) {
    const x = 1 + column * COLUMN_WIDTH;
    const y = 1 + row * (this.boxHeight + ROW_GAP);
    const createLines = (className, text, firstLine) =>
      createSvgElement('text', {class: className, y: y + 2 + firstLine * LINE_HEIGHT},
        ...splitLines(text).map(line => createSvgElement('tspan', {x: x + 10, dy: LINE_HEIGHT}, line)));
    this.element.append(createSvgElement('g', {},
      createSvgElement('rect', {class: `box ${kind}`, x, y, width: BOX_WIDTH, height: this.boxHeight, rx: 6}),
      createLines('box-title', title, 0),
      createLines('', subtitle, splitLines(title).length)));
    return {left: x, right: x + BOX_WIDTH, y: y + this.boxHeight / 2};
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

export function createStageGraph(job) {
  const graph = new Graph(computeBoxHeight(job));
  const inputRate = formatRate(job.metrics?.records_per_second);
  const backpressure = job.metrics?.backpressure_ratio ?? null;
  const severity = backpressure >= 0.5 ? 'bad' : backpressure >= 0.1 ? 'warning' : '';
  const addSourceEdge = (from, to) =>
    graph.addEdge(from, to, inputRate, severity, backpressure === null ? '' : `wait ${formatPercent(backpressure)}`);
  const deduplicate = job.stages.find(stage => stage.kind === 'deduplicate');
  const windows = job.stages.filter(stage => stage.kind === 'window');
  const windowColumn = deduplicate ? 3 : 2;
  const addStage = (stage, column, row) => {
    const box = graph.addBox(column, row, 'stage', stage.kind, `by ${stage.key_field}`);
    if (stage.output_topic !== null) {
      const topic = graph.addBox(windowColumn + 1, row, 'topic', stage.output_topic, 'output topic');
      graph.addEdge(box, topic, formatRate(stage.rows_per_second));
    }
    return box;
  };

  const source = graph.addBox(1, 0, 'stage', 'source', `${formatQuantity(job.parallelism, 'task')} per stage`);
  graph.addEdge(graph.addBox(0, 0, 'topic', job.input_topic, 'input topic'), source, inputRate);
  const deduplicateBox = deduplicate && addStage(deduplicate, 2, 0);
  if (deduplicateBox) {
    addSourceEdge(source, deduplicateBox);
  }
  const firstWindowRow = deduplicate?.output_topic ? 1 : 0;
  windows.forEach((stage, index) => {
    const box = addStage(stage, windowColumn, firstWindowRow + index);
    if (deduplicateBox) {
      graph.addEdge(deduplicateBox, box, deduplicate.output_topic ? formatRate(deduplicate.rows_per_second) : '');
    } else {
      addSourceEdge(source, box);
    }
  });
  const height = Math.max(1, firstWindowRow + windows.length) * (graph.boxHeight + ROW_GAP) - ROW_GAP + 2;
  graph.element.setAttribute('viewBox', `0 0 ${(windowColumn + 1) * COLUMN_WIDTH + BOX_WIDTH + 2} ${height}`);
  return graph.element;
}
