// The budgets that stand, and those that are due.

import {call} from './api.js';
import {badge, card, el, link, muted, show, table} from './dom.js';
import {moment, rate} from './format.js';

const STAGES = {due: ['advice', 'Due'], fitting: ['short', 'Fitting'], started: ['short', 'Stands']};
const SITES_WIDTH = 40;

export function budgetsPage() {
  const list = el('div', {id: 'budgets'});

  async function refresh() {
    const {budgets, unknown_sites: unknown} = await call('/v1/budgets');
    show(list,
      unknown !== '' && el('p', {}, badge('warning', 'Some sites have no quorum or have yet to report, so their budgets may be out of date or missing.')),
      budgets.length === 0
        ? muted('No budget is known to stand or to be due.')
        : table(['State', 'Source', 'Sites', '>Budget', 'From', 'Until', 'By', 'Note'], budgets, cells));
  }

  const hint = el('p', {class: 'muted'}, 'A site’s page plans, cancels and withdraws its budgets.');
  return {title: 'Budgets', nodes: [card('Budgets that stand or are due', list, hint)], refresh, everyMs: 3000};
}

function cells(budget) {
  const [tone, stage] = STAGES[budget.stage];
  const {sites, least_kbps: leastKbps, most_kbps: mostKbps} = budget;
  return [
    badge(tone, (budget.link_reading ? 'Reading' : stage) + (budget.maintenance ? ', maintenance' : '')),
    budget.link ? `${budget.source}, on the link ${budget.link}` : budget.source,
    link(`#/${/^\d+$/.test(sites) ? 'site' : 'sites'}/${sites}`, sites.length > SITES_WIDTH ? `${sites.slice(0, SITES_WIDTH)}…` : sites),
    rate(leastKbps) + (leastKbps === mostKbps ? '' : ` to ${rate(mostKbps)}`),
    moment(budget.starts_wall_ms),
    budget.expires_wall_ms ? moment(budget.expires_wall_ms) : 'no end',
    budget.who,
    budget.note,
  ];
}
