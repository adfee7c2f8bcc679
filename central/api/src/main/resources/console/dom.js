// Builds the page from nodes. Strings only ever become text nodes or attribute values, never markup.

export function el(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') {
      node.addEventListener(name, value);
    } else {
      node.setAttribute(name, value);
    }
  }
  node.append(...children.flat().filter(child => child !== null && child !== false));
  return node;
}

/**
 * Makes a node's children like the given ones. It changes only what differs, so that focus, scroll positions and a click
 * that has begun outlive a refresh. The given nodes may be thrown away, so they must have no listeners.
 */
export function show(node, ...children) {
  const href = node.contains(document.activeElement) && document.activeElement.getAttribute('href');
  patchChildren(node, fill(node.cloneNode(false), {}, children));
  if (href && document.activeElement.getAttribute('href') !== href) {
    node.querySelector(`[href="${CSS.escape(href)}"]`)?.focus({preventScroll: true}); // its row has moved
  }
}

function patchChildren(node, wanted) {
  const old = [...node.childNodes];
  const next = [...wanted.childNodes];
  old.slice(next.length).forEach(child => child.remove());
  next.forEach((child, i) => i < old.length ? patch(old[i], child) : node.append(child));
}

function patch(node, wanted) {
  if (node.isEqualNode(wanted)) {
    return;
  }
  if (node.nodeName !== wanted.nodeName || node.nodeType === Node.TEXT_NODE) {
    node.replaceWith(wanted);
    return;
  }
  node.getAttributeNames().filter(name => name !== 'open' && !wanted.hasAttribute(name)).forEach(name => node.removeAttribute(name));
  for (const {name, value} of wanted.attributes) {
    if (name === 'style') {
      node.style.cssText = value; // the page's security policy forbids setting the attribute
    } else {
      node.setAttribute(name, value);
    }
  }
  patchChildren(node, wanted);
}

export const card = (title, ...children) => el('section', {class: 'card'}, el('h2', {}, title), ...children);

export const link = (href, text) => el('a', {href}, text);

export const badge = (tone, text) => el('span', {class: `badge ${tone}`}, text);

export const muted = text => el('span', {class: 'muted'}, text);

export function tile(title, figure, note, tone = '') {
  return card(title, el('div', {class: `figure ${tone}`}, figure), muted(note));
}

export function meter(part, whole, tone = '') {
  const bar = el('div');
  bar.style.width = `${whole > 0 ? Math.min(100, Math.round(100 * part / whole)) : 0}%`;
  return el('div', {class: `meter ${tone}`}, bar);
}

/** A header that starts with '>' marks a column of numbers. On a narrow screen, each cell shows its own header. */
export function table(headers, items, cells, rowClass = () => '') {
  const columns = headers.map(header => ({class: header.startsWith('>') ? 'number' : '', 'data-header': header.replace(/^>/, '')}));
  return el('table', {},
    el('thead', {}, el('tr', {}, columns.map(column => el('th', column, column['data-header'])))),
    el('tbody', {}, items.map(item =>
      el('tr', {class: rowClass(item)}, cells(item).map((cell, i) => el('td', columns[i], cell))))));
}
