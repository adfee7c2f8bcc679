// Emergency broadcasts: those that run, and beginning or ending one. Each change asks first.

import {call, change} from './api.js';
import {badge, card, el, link, muted, show} from './dom.js';
import {count, moment} from './format.js';

const EVERYWHERE = 'every site';
const where = region => region ? `in ${region}` : 'everywhere';

/** A line for each broadcast. */
export function broadcastLines({broadcasts, ending_sites: ending}) {
  return [
    ...broadcasts.map(each => el('p', {}, badge('critical', 'Emergency'), ' ', link('#/emergency', each.channel_name),
      ` is broadcast ${where(each.region)} until ${moment(each.until_wall_ms)}.`
      + ` It reaches ${count(each.viewers_reached)} of ${count(each.viewers)} viewers.`
      + (each.pending_sites && ` It is pending at sites ${each.pending_sites}.`))),
    ...ending ? [el('p', {}, `Sites ${ending} have not reported the end of their emergency broadcast.`)] : [],
  ];
}

export function emergencyPage(caller) {
  const running = el('div', {id: 'broadcasts'});
  const channel = el('input', {id: 'channel', required: '', placeholder: 'Channel', 'aria-label': 'Channel, by number or name'});
  const region = el('select', {id: 'region', 'aria-label': 'Region'});
  const minutes = el('input', {id: 'minutes', type: 'number', min: 1, max: 1440, value: 10, required: '', 'aria-label': 'Minutes'});
  const question = el('div', {class: 'row'});
  const outcome = el('output');

  function ask(text, path, body) {
    async function confirmed() {
      question.replaceChildren();
      try {
        draw(await change(path, body));
      } catch (failure) {
        show(outcome, `It failed, or its outcome is unknown: ${failure.message}.`);
      }
    }
    show(outcome, null);
    question.replaceChildren(el('button', {class: 'danger', click: confirmed}, text), el('button', {click: () => question.replaceChildren()}, 'Cancel'));
  }

  function begin(event) {
    event.preventDefault();
    ask(`Move all viewers ${where(region.value)} to channel ${channel.value} for ${minutes.value} minutes`, '/v1/emergencies',
      {channel: channel.value.trim(), region: region.value, everywhere: !region.value, expires_in_s: 60 * minutes.value});
  }

  const end = () => ask(region.value ? `End the broadcast in ${region.value}` : 'End every broadcast',
    `/v1/emergencies?${region.value ? `region=${encodeURIComponent(region.value)}` : 'everywhere=true'}`);

  function draw(answer) {
    show(running, answer.broadcasts.length === 0 && muted('None is running.'), broadcastLines(answer));
  }

  async function refresh() {
    draw(await call('/v1/emergencies'));
    if (region.length === 0) {
      const names = [...new Set((await call('/v1/sites')).sites.map(site => site.region).filter(Boolean))].sort();
      region.replaceChildren(...[...names, ''].map(name => el('option', {value: name}, name || EVERYWHERE)));
    }
  }

  const form = card('Begin or end one', el('div', {class: 'stack'},
    el('form', {class: 'row', submit: begin, input: () => question.replaceChildren()}, region, channel, minutes, 'minutes',
      el('button', {id: 'begin'}, 'Begin…'), el('button', {id: 'end', type: 'button', click: end}, 'End…')),
    question, outcome));
  return {
    title: 'Emergency',
    nodes: [card('Emergency broadcasts', running), ...caller.role === 'operator' ? [form] : []],
    refresh,
    everyMs: 1000,
  };
}
