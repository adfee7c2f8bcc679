// The links that several sites share.

import {call} from './api.js';
import {described} from './budget-words.js';
import {badge, card, el, link, muted, show, table, tile} from './dom.js';
import {count, percent, rate} from './format.js';

export const linkTo = name => link(`#/link/${encodeURIComponent(name)}`, name);

export function linkTable(links) {
  return table(['Link', 'Sites', '>Viewers', '>Lowered', '>Parked', '>Budget', '>Normal'], links, each => [
    linkTo(each.name),
    [link(`#/sites/${each.sites}`, each.sites), ' ', each.sites_unknown > 0 && badge('unknown', `${each.sites_unknown} unknown`)],
    count(each.viewers),
    count(each.lowered),
    count(each.parked),
    rate(each.budget_kbps),
    rate(each.normal_kbps),
  ]);
}

export function linkPage(caller, encodedName) {
  const tiles = el('div', {class: 'tiles'});
  const detail = el('div', {class: 'stack', id: 'link'});

  async function refresh() {
    const {summary, fitted, awaited, declarations, carried_kbps: carriedKbps, need_kbps: needKbps} = await call(`/v1/links/${encodedName}`);
    show(tiles,
      tile('Carried', rate(carriedKbps), `${percent(carriedKbps, summary.budget_kbps)} of the budget`),
      tile('Budget', rate(summary.budget_kbps), fitted ? 'in force' : `pending${awaited && `, and waits for sites ${awaited}`}`, fitted ? '' : 'critical'),
      tile('Need', rate(needKbps), 'for everyone at goal', needKbps > summary.budget_kbps ? 'short' : ''));
    show(detail, linkTable([summary]), declarations.map(declared => el('div', {}, described(declared))),
      muted(`"tiercast budget --link ${summary.name}" changes its budget.`));
  }

  return {title: 'Shared link', nodes: [tiles, card('Shared link', detail)], refresh, everyMs: 2000};
}
