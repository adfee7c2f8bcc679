// The budget that a site has applied against its load, over the last minutes.

import {badge, el, muted, svg} from './dom.js';
import {clock, rate} from './format.js';

const NARROW = 560;
const HEIGHT = 270;
const LEFT = 84;
const TOP = 10;
const BOTTOM = HEIGHT - 24;
const STEPS = 4;

/** Each sample holds until the next. A budget far above the load runs along the top, so that the load stays readable. */
export function loadChart(series, room, simulated) {
  if (series.length === 0) {
    return muted('This controller has not heard yet what the site has applied.');
  }
  const width = Math.max(2 * LEFT, room);
  const endMs = Math.max(Date.now(), ...series.map(sample => sample.wall_ms));
  const samples = [...series, {...series.at(-1), wall_ms: endMs}];
  const startMs = Math.min(samples[0].wall_ms, endMs - 60_000);
  const most = key => Math.max(...samples.map(sample => sample[key]));
  const load = Math.max(most('committed_kbps'), most('sent_kbps'), 1000);
  const topKbps = roundUp(Math.max(load, Math.min(most('budget_kbps'), 2 * load)) / STEPS) * STEPS;
  const x = wallMs => (LEFT + (width - LEFT) * (wallMs - startMs) / (endMs - startMs)).toFixed(1);
  const y = kbps => (BOTTOM - (BOTTOM - TOP) * Math.min(1, kbps / topKbps)).toFixed(1);
  const steps = key => samples.map(sample => `H${x(sample.wall_ms)}V${y(sample[key])}`).join('');
  const from = kbps => `M${x(samples[0].wall_ms)},${y(kbps)}`;
  const ticks = Array.from({length: STEPS + 1}, (_, i) => i / STEPS);
  return [
    svg('svg', {class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': 'Budget and load over time'},
      ticks.map(tick => svg('path', {class: 'grid', d: `M${LEFT},${y(tick * topKbps)}H${width}`})),
      ticks.map(tick => svg('text', {x: LEFT - 8, y: y(tick * topKbps), dy: 4, 'text-anchor': 'end'}, tick ? rate(tick * topKbps) : '0')),
      (width < NARROW ? [0, 0.5, 1] : ticks).map(tick => startMs + tick * (endMs - startMs)).map(wallMs =>
        svg('text', {x: x(wallMs), y: HEIGHT - 4, 'text-anchor': wallMs === endMs ? 'end' : 'middle'}, clock(wallMs))),
      svg('path', {class: 'committed', d: `${from(0)}${steps('committed_kbps')}V${BOTTOM}`}),
      simulated ? [] : svg('path', {class: 'sent', d: from(samples[0].sent_kbps) + steps('sent_kbps')}),
      svg('path', {class: 'budget', d: from(samples[0].budget_kbps) + steps('budget_kbps')})),
    el('div', {class: 'row'},
      badge('short', most('budget_kbps') > topKbps ? 'Budget (along the top where it is off the scale)' : 'Budget'),
      badge('key-committed', 'Carried'),
      simulated ? [] : badge('key-sent', 'Sent by the forwarder')),
  ];
}

export function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].find(step => step * power >= value);
}
