// One square for each site. A canvas, because thousands of them change every two seconds.

import {el} from './dom.js';
import {CONDITIONS, count, rate, siteName} from './format.js';

const AREA_HEIGHT = 190;

export function siteMap() {
  const node = el('canvas', {height: 0, role: 'img', 'aria-label': 'Every site, coloured by its condition', mousemove: describe, click: open});
  let sites = [];
  let side = 1;
  let columns = 1;

  function siteAt({offsetX, offsetY}) {
    const column = Math.floor(offsetX / side);
    return column < columns ? sites[Math.floor(offsetY / side) * columns + column] : undefined;
  }

  function describe(event) {
    const site = siteAt(event);
    node.title = !site ? '' : `${siteName(site)}: ${CONDITIONS[site.condition][0]}\n${count(site.viewers)} viewers, `
      + `${rate(site.committed_kbps)} of ${rate(site.budget_kbps)}`;
  }

  function open(event) {
    const site = siteAt(event);
    if (site) {
      location.hash = `#/site/${site.site}`;
    }
  }

  function draw(unsorted) {
    sites = [...unsorted].sort((a, b) => a.site - b.site);
    const width = node.clientWidth;
    side = Math.max(3, Math.min(40, Math.floor(Math.sqrt(width * AREA_HEIGHT / Math.max(1, sites.length)))));
    columns = Math.max(1, Math.floor(width / side));
    const height = Math.ceil(sites.length / columns) * side;
    node.width = width * devicePixelRatio;
    node.height = height * devicePixelRatio;
    node.style.height = `${height}px`;
    const pen = node.getContext('2d');
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(node);
    const gap = side > 20 ? 3 : 1;
    sites.forEach((site, i) => {
      pen.fillStyle = style.getPropertyValue(CONDITIONS[site.condition][1]);
      pen.globalAlpha = site.condition === 'ok' ? 0.3 + 0.7 * site.committed_kbps / Math.max(1, site.budget_kbps) : 1;
      pen.fillRect(i % columns * side, Math.floor(i / columns) * side, side - gap, side - gap);
    });
  }

  return {node, draw};
}
