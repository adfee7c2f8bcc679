// The tree of links below a site's uplink.

import {described, isOver} from './budget-words.js';
import {badge, meter, muted, table} from './dom.js';
import {count, rate} from './format.js';

const withoutLink = source => source.replace(/ on \S+$/, '');

/** Each link follows the one that it is under. */
function inOrder(links, under = '', depth = 0) {
  return links.filter(link => link.under === under).flatMap(link => [{...link, depth}, ...inOrder(links, link.name, depth + 1)]);
}

/** The site as it would be if one of its links were its uplink, so that the same form can change that link's budget. */
export function asSeenFrom(name, site) {
  const own = site.links.find(link => link.name === name);
  const budget = site.budget.links.find(({config}) => config.name === name)?.budget;
  if (!own || !budget) {
    return site;
  }
  return {
    ...site,
    summary: {...site.summary, normal_kbps: own.normal_kbps, budget_kbps: own.budget_kbps, committed_kbps: own.committed_kbps},
    budget: {...budget, declarations: budget.declarations.map(declared => ({...declared, source: withoutLink(declared.source)}))},
    overdue: site.overdue.filter(source => source.endsWith(` on ${name}`)).map(withoutLink),
  };
}

/** The same for a preview. It keeps the whole site's harm, since a link's lower tiers may crowd the links above it. */
export function previewFrom(name, impact) {
  const own = impact.by_site[0]?.links.find(link => link.name === name);
  return own ? {...impact, total: {...impact.total, budget_kbps: own.budget_kbps, budget_now_kbps: own.budget_now_kbps, need_kbps: own.need_kbps}} : impact;
}

export function linkTable(site) {
  return [
    table(['Link', '>Budget', '>Committed', '', '>Need', '>Viewers', '>Lowered', '>Parked', 'Limits'], inOrder(site.links), link => [
      `${'\u2003'.repeat(link.depth)}${link.name}`,
      link.budget_kbps === link.normal_kbps ? rate(link.budget_kbps) : badge('short', `${rate(link.budget_kbps)} of ${rate(link.normal_kbps)}`),
      rate(link.committed_kbps),
      meter(link.committed_kbps, link.budget_kbps, link.parked ? 'parking' : link.need_kbps > link.budget_kbps ? 'short' : 'ok'),
      rate(link.need_kbps),
      count(link.viewers),
      count(link.lowered),
      count(link.parked),
      limits(link, asSeenFrom(link.name, site).budget),
    ]),
    site.behind_no_link > 0 && muted(`${count(site.behind_no_link)} of the viewers have a port that no link names, and count on the uplink alone.`),
  ];
}

function limits(link, budget) {
  return [
    ...budget.declarations.filter(declared => !isOver(declared)).map(described),
    'link_kbps' in budget && `${rate(budget.link_kbps)} from its monitor`,
    'pending_budget_kbps' in link && `${rate(link.pending_budget_kbps)} is pending`,
  ].filter(Boolean).join('; ');
}
