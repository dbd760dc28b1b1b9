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

/** `key` identifies the row among its siblings across updates. */
export function createRow(key, cells, tag = 'td') {
  return createElement('tr', {'data-key': key}, ...cells.map(cell => createElement(tag, {}, ...(cell === '' ? [] : [cell]))));
}

/** On a narrow screen, each cell is a line that begins with its heading. */
export function createTable(headings, rows) {
  rows.forEach(row => [...row.children].forEach((cell, index) => cell.setAttribute('data-label', headings[index])));
  return createElement('table', {}, createRow('', headings, 'th'), ...rows);
}

/** Replaces only the characters that differ, so that a selection of the others stays. */
function updateText(node, text) {
  const maxLength = Math.min(node.length, text.length);
  let prefixLength = 0;
  while (prefixLength < maxLength && node.data[prefixLength] === text[prefixLength]) {
    prefixLength++;
  }
  let suffixLength = 0;
  while (prefixLength + suffixLength < maxLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) {
    suffixLength++;
  }
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

function updateAttributes(element, template) {
  element.getAttributeNames().filter(name => !template.hasAttribute(name)).forEach(name => element.removeAttribute(name));
  for (const {name, value} of [...template.attributes].filter(({name, value}) => element.getAttribute(name) !== value)) {
    if (name === 'style') {
      // The content security policy forbids setting this attribute.
      element.style.cssText = value;
    } else {
      element.setAttribute(name, value);
    }
  }
}

function updateChildren(parent, template) {
  let next = parent.firstChild;
  const removeUntil = node => {
    while (next !== node) {
      const removed = next;
      next = next.nextSibling;
      removed.remove();
    }
  };
  for (const child of [...template.childNodes]) {
    let match = next;
    while (match !== null && (match.nodeName !== child.nodeName || match.dataset?.key !== child.dataset?.key)) {
      match = match.nextSibling;
    }
    if (match === null) {
      parent.insertBefore(child, next);
      continue;
    }
    removeUntil(match);
    next = match.nextSibling;
    if (match.nodeType === Node.ELEMENT_NODE) {
      updateAttributes(match, child);
      updateChildren(match, child);
    } else if (match.data !== child.data) {
      updateText(match, child.data);
    }
  }
  removeUntil(null);
}

/**
 * Makes the content of an element equal to `children`. It keeps each node with the same tag and `data-key`, because
 * replacing a node ends its focus, its selection and a click on it.
 */
export function updateContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement('div', {}, ...children));
}

function allowUnknown(formatValue) {
  return value => (value === null || value === undefined ? 'unknown' : formatValue(value));
}

const COUNT_FORMAT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});

export const formatCount = allowUnknown(count => COUNT_FORMAT.format(Math.round(count)));

export const formatExactCount = allowUnknown(count => count.toLocaleString('en'));

/** `noun` is the singular of a regular noun. */
export function formatQuantity(count, noun) {
  return `${formatExactCount(count)} ${noun}${count === 1 ? '' : 's'}`;
}

export const formatBytes = allowUnknown(bytes => {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${Number((bytes / 1024 ** exponent).toPrecision(3))} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][exponent]}`;
});

export const formatDuration = allowUnknown(ms => {
  const [unitMs, unit] = [[86400e3, 'd'], [3600e3, 'h'], [60e3, 'min'], [1e3, 's']].find(([size]) => Math.abs(ms) >= size) ?? [1, 'ms'];
  return `${Number((ms / unitMs).toPrecision(3))} ${unit}`;
});

export const formatPercent = allowUnknown(ratio => `${Math.round(ratio * 100)}%`);

export function formatDateTime(timeMs) {
  return new Date(timeMs).toLocaleString('en-GB', {dateStyle: 'medium', timeStyle: 'medium'});
}

export function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString('en-GB');
}
