// Element builders and number formats. A string child always becomes a text node, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function createText(className, text) {
  return createElement('span', {class: className}, text);
}

export function createHeading(title, subtitle) {
  return createElement('h2', {}, title, createText('muted', subtitle));
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement('tr', {}, ...cells.map(cell => createElement(tag, {}, cell)));
  return createElement('table', {}, createRow('th', headings), ...rows.map(cells => createRow('td', cells)));
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

const COUNT_FORMAT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toPrecision(3))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
}

export function formatDuration(ms) {
  const [unitMs, unit] = [[3600e3, 'h'], [60e3, 'min'], [1e3, 's']].find(([size]) => Math.abs(ms) >= size) ?? [1, 'ms'];
  return `${Number((ms / unitMs).toPrecision(3))} ${unit}`;
}

export function formatPercent(ratio) {
  return `${Math.round(ratio * 100)}%`;
}

export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString('en-GB');
}
