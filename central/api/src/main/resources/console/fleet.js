// Every site at a glance, and the worst of them in a table.

import {call} from './api.js';
import {alarmList} from './cluster.js';
import {badge, card, el, link, meter, muted, show, table, tile} from './dom.js';
import {applied, condition, CONDITIONS, count, percent, rate, siteName, unserved} from './format.js';
import {siteMap} from './site-map.js';
import {visit} from './visit.js';

const ROWS_AT_A_TIME = 50;
const SITE_LIST = /^\d+(-\d+(\/\d+)?)?(,\d+(-\d+(\/\d+)?)?)*$/;

/** `chosen` is a list of sites such as "3,10-19,100-199/4", to start the filter with. Names that contain it do not match. */
export function fleetPage(caller, chosen = '') {
  const notes = visit();
  const alarms = el('div', {class: 'alarms'});
  const tiles = el('div', {class: 'tiles'});
  const map = siteMap();
  const legend = el('div', {class: 'row'});
  const list = el('div', {id: 'sites'});
  const filter = el('input', {type: 'search', size: 46, value: notes.filter ?? chosen, 'aria-label': 'Filter', placeholder: 'Filter by number, name, region or condition', input: showList});
  const more = el('button', {hidden: '', click: showMore}, 'Show more');
  const worst = card('Worst first', filter, list, more);
  let sites = [];
  let rows = notes.rows ?? ROWS_AT_A_TIME;

  function showMore() {
    rows += ROWS_AT_A_TIME;
    showList();
    list.querySelectorAll('a')[rows - ROWS_AT_A_TIME]?.focus({preventScroll: true});
  }

  function showList() {
    Object.assign(notes, {filter: filter.value, rows});
    const wanted = filter.value.trim().toLowerCase();
    const ranges = SITE_LIST.test(wanted) ? wanted.split(',').map(range => range.split(/[-/]/).map(Number)) : [];
    const isListed = ({site}) => ranges.some(([first, last = first, step = 1]) => first <= site && site <= last && (site - first) % step === 0);
    const isNamed = site => [site.name, site.region, CONDITIONS[site.condition][0]].some(text => text.toLowerCase().includes(wanted));
    const matching = sites.filter(chosen && wanted === chosen ? isListed : site => isListed(site) || isNamed(site));
    show(list, matching.length ? siteTable(matching.slice(0, rows)) : el('p', {class: 'muted'}, 'No sites.'));
    more.hidden = matching.length <= rows;
  }

  async function refresh(status) {
    show(alarms, alarmList(status));
    show(tiles, totals(status.totals));
    sites = (await call('/v1/sites')).sites;
    map.draw(sites);
    show(legend, legendOf(sites));
    showList();
  }

  return {
    title: 'Sites',
    nodes: chosen ? [alarms, worst] : [tiles, alarms, card('All sites, by number', map.node, legend), worst],
    refresh,
    everyMs: 2000,
  };
}

function totals(all) {
  const apart = all.sites - all.sites_connected;
  if (all.sites_unknown > 0 && all.sites_unknown === all.sites) {
    return ['Sites connected', 'Viewers', 'Lowered', 'Parked', 'Uplink'].map(title => tile(title, 'Unknown', 'no site can be read', 'unknown'));
  }
  const unknown = all.sites_unknown ? `; these totals leave out ${count(all.sites_unknown)} unknown` : '';
  return [
    tile('Sites connected', count(all.sites_connected), `of ${count(all.sites)}${unknown}`, apart ? 'critical' : ''),
    tile('Viewers', count(all.viewers), 'admitted'),
    tile('Lowered', count(all.lowered), 'for lack of budget', all.lowered ? 'short' : ''),
    tile('Parked', count(all.parked), 'on the slate', all.parked ? 'parking' : ''),
    ...unserved(all),
    tile('Uplink', rate(all.committed_kbps), `${percent(all.committed_kbps, all.budget_kbps)} of ${rate(all.budget_kbps)}`),
  ];
}

function legendOf(sites) {
  const present = Object.entries(CONDITIONS)
    .map(([name, [label]]) => [name, label, sites.filter(site => site.condition === name).length])
    .filter(([, , number]) => number > 0);
  return [
    ...present.map(([name, label, number]) => badge(name, `${label} ${count(number)}`)),
    muted('Brighter green is closer to its budget.'),
  ];
}

function siteTable(sites) {
  return table(
    ['>No.', 'Site', 'Region', 'Condition', '>Viewers', '>Lowered', '>Parked', '>Committed', '', '>Budget'],
    sites,
    site => [
      site.site,
      link(`#/site/${site.site}`, siteName(site)),
      site.region,
      condition(site),
      count(site.viewers),
      site.lowered || site.unheard ? applied(site, site.lowered) : muted('0'),
      site.parked || site.unheard ? applied(site, site.parked) : muted('0'),
      rate(site.committed_kbps),
      meter(site.committed_kbps, site.budget_kbps, site.condition),
      rate(site.budget_kbps),
    ]);
}
