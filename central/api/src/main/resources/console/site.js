// One site: its load over time, its budget, how its viewers fare, and its groups.

import {call} from './api.js';
import {budgetForm} from './budget.js';
import {loadChart} from './chart.js';
import {badge, card, el, link, meter, muted, show, table, tile} from './dom.js';
import {applied, condition, count, moment, percent, rate, siteName, unserved} from './format.js';
import {asSeenFrom, linkTable} from './links.js';

const SHOWN_GROUPS = 25;

export function sitePage(caller, number) {
  const mayChange = caller.role === 'operator';
  const heading = el('div', {class: 'row'});
  const tiles = el('div', {class: 'tiles'});
  const chart = el('div', {id: 'chart'});
  let budget = budgetForm(Number(number), '', mayChange, refresh);
  const chosenLink = el('select', {id: 'link', hidden: '', 'aria-label': 'The link whose budget it is', change: chooseLink});
  const links = el('div', {id: 'links'});
  const favoured = el('div', {id: 'favoured'});
  const caveat = el('p');
  const cohorts = el('div', {class: 'halves'});
  const groups = el('div', {id: 'groups', tabindex: -1});
  const allGroups = el('button', {hidden: '', click: showAllGroups}, 'Show all');
  const loadAndBudget = el('div', {class: 'wide-narrow', hidden: ''},
    card('Budget and load', chart), card(mayChange ? 'Change the budget' : 'Try a budget', chosenLink, budget.node));
  const groupsCard = card('Groups, most watched first', groups, allGroups);
  groupsCard.hidden = true;
  let shownGroups = SHOWN_GROUPS;

  function showAllGroups() {
    shownGroups = Infinity;
    allGroups.hidden = true;
    groups.focus({preventScroll: true});
  }

  function chooseLink() {
    const earlier = budget.node;
    budget = budgetForm(Number(number), chosenLink.value, mayChange, refresh);
    earlier.replaceWith(budget.node);
    refresh().catch(() => {}); // the page's own refresh reports a failure
  }

  function showLinks(site) {
    const chosen = chosenLink.value;
    const names = ['', ...site.links.map(each => each.name)];
    links.hidden = chosenLink.hidden = site.links.length === 0;
    show(links, !links.hidden && card('Links below the uplink', ...linkTable(site)));
    show(chosenLink, names.map(name => el('option', {value: name}, name ? `Link ${name}` : 'The uplink')));
    chosenLink.value = names.includes(chosen) ? chosen : '';
    if (chosenLink.value !== chosen) {
      chooseLink();
    }
  }

  async function refresh() {
    const askedAt = performance.now();
    const site = await call(`/v1/sites/${number}`);
    const now = site.summary;
    loadAndBudget.hidden = groupsCard.hidden = false;
    const facts = [`number ${now.site}`, now.region, `shard ${site.shard} on controller ${site.controller}`, site.agent && `agent ${site.agent}`];
    show(heading, el('h1', {}, siteName(now)), condition(now),
      site.hold_ends_wall_ms > Date.now() && `Its viewers are raised by ${moment(site.hold_ends_wall_ms)}.`, muted(facts.filter(Boolean).join(' · ')),
      link(`#/timeline?sites=${now.site}`, 'Its last day'));
    page.title = siteName(now);
    show(tiles, figures(site));
    show(chart, loadChart(site.series, chart.clientWidth, site.summary.simulated));
    showLinks(site);
    budget.update(asSeenFrom(chosenLink.value, site), askedAt);
    favoured.hidden = !site.budget.tiers?.favoured.length;
    show(favoured, !favoured.hidden && card('Channels that matter', favouredTable(site.budget.tiers)));
    show(caveat, now.fallback ? muted('The tables below are from before the fallback.')
      : now.unheard && muted('The tables below show what is committed, which is not known to be what viewers hold.'));
    show(cohorts, card('By priority', cohortTable(site.by_priority)), card('By device', cohortTable(site.by_device)));
    show(groups, groupTable(now.site, site.groups.sort((a, b) => b.silent - a.silent || b.members - a.members).slice(0, shownGroups)));
    allGroups.hidden = site.groups.length <= shownGroups;
  }

  const page = {
    title: `Site ${number}`,
    nodes: [
      heading,
      tiles,
      loadAndBudget,
      links,
      favoured,
      caveat,
      cohorts,
      groupsCard,
    ],
    refresh,
    everyMs: 1000,
  };
  return page;
}

function figures({summary: now, sent_bytes: sentBytes, need_kbps: needKbps}) {
  return [
    tile('Budget', rate(now.budget_kbps), `${now.budget_kbps > now.normal_kbps ? 'above the normal' : 'normally'} ${rate(now.normal_kbps)}`,
      now.budget_kbps === now.normal_kbps ? '' : 'short'),
    'pending_budget_kbps' in now && tile('Pending', rate(now.pending_budget_kbps), 'the site has yet to apply it', 'critical'),
    tile('Committed', rate(now.committed_kbps), `${percent(now.committed_kbps, now.budget_kbps)} of budget, ${count(now.groups)} groups`),
    needKbps && tile('Need', rate(needKbps), `for everyone at goal${now.refused ? ', the refused too' : ''}`),
    now.fallback && tile('Fallback', rate(now.fallback.load_kbps),
      `${count(now.fallback.moved)} moved by the site ${Math.floor(now.fallback.lasted_ms / 1000)} s ago`, 'critical'),
    now.simulated ? tile('Forwarder', 'no video', 'it runs without --bridge') : tile('Forwarder', rate(now.sent_kbps),
      ['cut_off', 'budget_pending'].includes(now.condition) ? 'when last heard' : `${count(Math.round(sentBytes / 1e6))} MB sent`),
    tile('Viewers', count(now.viewers), `${applied(now, now.lowered)} lowered for budget`),
    tile('Parked', applied(now, now.parked), 'on the slate', now.parked ? 'parking' : ''),
    ...unserved(now),
  ].filter(Boolean);
}

function favouredTable({favoured, reserved}) {
  return table(['Channel', 'Least priority', 'Reserved'], favoured, ({channel, priority, reserve_kbps: kbps}) => {
    const held = reserved.filter(tier => tier.channel === channel).map(tier => tier.kbps);
    return [link(`#/channel/${channel}`, channel), ['critical', 'premium', 'standard'].includes(priority) ? priority : '',
      [held.map(rate).join(' and '), ' ', kbps > 0 && !held.includes(kbps) && badge('short', `${rate(kbps)} is not reserved`)]];
  });
}

function cohortTable(cohorts) {
  return table(['', '>Viewers', '>At goal', '', '>Below minimum', '>Parked', '>Mean score'], cohorts, cohort => [
    cohort.name,
    count(cohort.viewers),
    percent(cohort.at_goal, cohort.viewers),
    meter(cohort.at_goal, cohort.viewers, cohort.below_minimum <= 0.1 * cohort.viewers ? 'ok' : 'short'),
    count(cohort.below_minimum),
    count(cohort.parked),
    cohort.mean_score.toFixed(2),
  ]);
}

function groupTable(site, groups) {
  return table(['Channel', '>Rate', 'Address', '>Members', 'Drop precedence', '>A viewer'], groups, group => [
    group.channel_name,
    group.kbps ? rate(group.kbps) : 'slate',
    [group.address, group.silent && ' ', group.silent && badge('dark', 'Silent')],
    count(group.members),
    group.precedence,
    link(`#/viewer/${group.sample_viewer}/${site}`, group.sample_viewer),
  ]);
}
