// Figures over a period of the history. Each step is flat, and tells its figures under the pointer. A table has them for keys and fingers.

import {roundUp} from './chart.js';
import {badge, el, muted, svg, table} from './dom.js';
import {dateTime} from './format.js';
import {minute} from './period.js';

const HEIGHT = 200;
const LEFT = 84;
const TOP = 10;
const BOTTOM = HEIGHT - 24;
const CARD_PADDING = 34;
const TICKS = [0, 0.25, 0.5, 0.75, 1];

/**
 * A line is {label, tone, of(step)}. One that is a `limit` runs along the top while it is far above the others.
 * `zoom(step)` is where a click on a step leads, if anywhere.
 */
export function plot({steps, step_ms: stepMs, to_ms: toMs, gaps}, lines, format, room, zoom) {
  if (steps.length === 0) {
    return muted('There is nothing to plot in this period.');
  }
  const width = Math.max(2 * LEFT, room - CARD_PADDING);
  const fromMs = steps[0].from_ms;
  const most = some => Math.max(0, ...some.flatMap(line => Math.max(...steps.map(line.of))));
  const highest = Math.max(4, most(lines.filter(line => !line.limit)));
  const top = 4 * roundUp(Math.max(highest, Math.min(most(lines), 2 * highest)) / 4);
  const x = wallMs => LEFT + (width - LEFT) * Math.max(0, Math.min(1, (wallMs - fromMs) / (toMs - fromMs)));
  const y = value => (BOTTOM - (BOTTOM - TOP) * Math.min(1, value / top)).toFixed(1);
  const band = (startMs, endMs) => ({x: x(startMs), width: x(endMs) - x(startMs), y: TOP, height: BOTTOM - TOP});
  const path = line => steps.map((step, i) => (steps[i - 1]?.from_ms === step.from_ms - stepMs ? 'V' : `M${x(step.from_ms)},`)
    + `${y(line.of(step))}H${x(step.from_ms + stepMs).toFixed(1)}`).join('');
  const label = wallMs => dateTime(wallMs).slice(toMs - fromMs > 86_400_000 ? 5 : 11, toMs - fromMs > 1_800_000 ? 16 : 19);
  const figures = step => [minute(step.from_ms), ...lines.map(line => `${line.label}: ${format(line.of(step))}`)].join('\n');
  return [
    svg('svg', {class: 'chart', viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': lines.map(line => line.label).join(', ')},
      gaps.map(gap => svg('rect', {class: 'gap', ...band(gap.from_ms, gap.to_ms)})),
      TICKS.map(tick => svg('path', {class: 'grid', d: `M${LEFT},${y(tick * top)}H${width}`})),
      TICKS.map(tick => svg('text', {x: LEFT - 8, y: y(tick * top), dy: 4, 'text-anchor': 'end'}, tick ? format(tick * top) : '0')),
      (width < 560 ? [0, 1] : TICKS).map(tick => svg('text', {x: LEFT + tick * (width - LEFT), y: HEIGHT - 4, 'text-anchor': tick === 1 ? 'end' : 'middle'},
        label(fromMs + tick * (toMs - fromMs)))),
      lines.map(line => svg('path', {class: `line ${line.tone}`, d: path(line)})),
      steps.map(step => svg('a', zoom ? {href: zoom(step), tabindex: -1} : {},
        svg('rect', {class: 'step', ...band(step.from_ms, step.from_ms + stepMs)}, svg('title', {}, figures(step)))))),
    el('div', {class: 'row'}, lines.map(line => badge(line.tone, line.label + (most([line]) > top ? ' (along the top where it is off the scale)' : '')))),
    el('details', {}, el('summary', {class: 'muted'}, 'The figures'), table(['When', ...lines.map(line => `>${line.label}`)], steps,
      step => [zoom ? el('a', {href: zoom(step)}, minute(step.from_ms)) : minute(step.from_ms), ...lines.map(line => format(line.of(step)))])),
  ];
}
