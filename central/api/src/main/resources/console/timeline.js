// Some sites over a period: their uplinks, their viewers, and what befell them.

import {card, el, link, muted, table} from './dom.js';
import {count, dateTime, rate} from './format.js';
import {address, periodPage} from './period.js';
import {plot} from './plot.js';

const ZOOM_STEPS = 15;

const line = (label, tone, key, limit) => ({label, tone, limit, of: step => step[key]});

export function timelinePage(caller, given) {
  const {sites, region} = Object.fromEntries(new URLSearchParams(given));

  function draw(timeline, chosen, width) {
    const reachMs = ZOOM_STEPS * timeline.step_ms;
    const zoom = step => address('timeline', {from: step.from_ms - reachMs, to: step.from_ms + reachMs, sites, region});
    return [
      el('div', {class: 'row'}, link(address('report', {...chosen, sites, region}), 'The report of this period'),
        muted(`Each step is ${timeline.step_ms / 60_000} min. Click one to look closer.`)),
      card('Uplink', plot(timeline, [
        line('Lowest budget', 'short', 'lowest_budget_kbps', true),
        line('Need', 'dark', 'need_kbps'),
        line('Carried', 'advice', 'load_kbps'),
      ], rate, width, zoom)),
      card('Viewers who lost picture or quality, on average', plot(timeline, [
        line('Lowered', 'short', 'lowered'),
        line('Parked', 'parking', 'parked'),
        line('Dark', 'dark', 'dark'),
        line('Shut out', 'unknown', 'shut_out'),
      ], count, width, zoom)),
      card('Audience, on average', plot(timeline, [
        line('Viewers', 'ok', 'viewers'),
        {label: 'Refusals a minute', tone: 'unknown', of: step => 60_000 * step.refused / timeline.step_ms},
      ], count, width, zoom)),
      card(`Budgets, alarms and takeovers, newest first${timeline.has_earlier_events ? ' (earlier ones are left out, alarms first)' : ''}`,
        timeline.events.length === 0 ? muted('There were none.') : table(['When', 'Site', 'What'], timeline.events.reverse(), ({event, explanation}) =>
          [dateTime(event.at_ms), link(address('timeline', {...chosen, sites: String(event.site)}), event.site), explanation])),
    ];
  }

  return periodPage({title: 'Timeline', page: 'timeline', path: '/v1/history/timeline?steps=400&', given, usual: '24h', ofSites: true, draw});
}
