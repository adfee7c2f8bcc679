// Who lost picture or quality over a period, why, and which uplinks to upgrade.

import {card, el, link, meter, muted, table, tile} from './dom.js';
import {count, rate, siteName, words} from './format.js';
import {address, periodPage} from './period.js';

const SHOWN = 25;
const PRIORITIES = {critical: 'Critical', premium: 'Premium', standard: 'Standard', basic: 'Basic', priority_unspecified: 'Not known'};

const lostS = totals => totals.parked_s + totals.dark_s + totals.shut_out_s;

const share = (part, whole) => `${whole > 0 ? Number((100 * part / whole).toPrecision(2)) : 0}%`;

function lasting(seconds) {
  const [unit, size] = [['h', 3600], ['min', 60]].find(([, size]) => seconds >= 2 * size) ?? ['s', 1];
  return seconds === 0 ? '' : `${count(Number((seconds / size).toFixed(1)))} ${unit}`;
}

export const reportPage = (caller, given) =>
  periodPage({title: 'Report', page: 'report', path: '/v1/history/report?', given, usual: '24h', ofSites: true, draw});

function draw({total, harms, sites, upgrades}, chosen) {
  const name = site => link(address('timeline', {...chosen, sites: String(site.totals.site)}), siteName({...site, ...site.totals}));
  const harmed = sites.filter(({totals, damaged_s}) => lostS(totals) + damaged_s + totals.lowered_s + totals.refused + totals.cut_off_s > 0);
  const damagedS = sites.reduce((sum, site) => sum + site.damaged_s, 0);
  const wantedS = total.viewer_s + total.shut_out_s;
  return [
    el('div', {class: 'tiles'},
      tile('Watched', lasting(total.viewer_s) || 'Nothing', `by all viewers at ${count(sites.length)} ${sites.length === 1 ? 'site' : 'sites'}`),
      tile('No picture', lasting(lostS(total)) || 'None', `${share(lostS(total), wantedS)}: parked, dark or shut out`, lostS(total) ? 'parking' : ''),
      tile('Damaged', lasting(damagedS) || 'None', `${share(damagedS, wantedS)}: packets lost before the site`, damagedS ? 'dark' : ''),
      tile('Lowered', lasting(total.lowered_s) || 'None', `${share(total.lowered_s, wantedS)}: below goal for lack of uplink`, total.lowered_s ? 'short' : ''),
      tile('Refused', count(total.refused), `${share(total.refused, total.refused + total.admitted)} of requests`, total.refused ? 'short' : '')),
    card('Why, and whom', harms.length === 0 ? muted('Nobody is known to have lost picture or quality.') : causes(harms),
      el('p', {class: 'muted'}, 'Viewers’ times are added up. What their own lines cost them is not counted.')),
    siteCard('Uplinks to upgrade, with what they cost outside cuts', 'Every uplink, as it is configured now, has room for its site’s peak need.',
      ['Site', '>Uplink', '>Peak TV need', '>Add', '>No picture', '>Lowered'], upgrades, site => [
        name(site), rate(site.uplink_kbps), rate(site.totals.peak_need_kbps), el('b', {}, `${count(site.upgrade_kbps / 1000)} Mbit/s`),
        lasting(site.totals.uplink_lost_s), lasting(site.totals.uplink_lowered_s)]),
    siteCard('Worst sites', 'None.', ['Site', 'Region', '>No picture', '', '>Lowered', '>Refused', '>Site short', '>Site cut off', '>Damaged'], harmed, site => [
      name(site), site.region, lasting(lostS(site.totals)), meter(lostS(site.totals), Math.max(...harmed.map(({totals}) => lostS(totals))), 'parking'),
      lasting(site.totals.lowered_s), count(site.totals.refused), lasting(site.totals.short_s), lasting(site.totals.cut_off_s), lasting(site.damaged_s)]),
  ];
}

function causes(harms) {
  const same = (one, other) => one.harm === other.harm && one.cause === other.cause;
  const amount = parts => {
    const sum = parts.reduce((soFar, part) => soFar + part.amount, 0);
    return parts[0]?.harm === 'refused' ? count(sum) : lasting(sum);
  };
  return table(['What', 'Cause', '>All', ...Object.values(PRIORITIES).map(label => `>${label}`)],
    harms.filter(harm => harm === harms.find(other => same(harm, other))), harm => {
      const parts = harms.filter(other => same(harm, other));
      return [words(harm.harm), words(harm.cause), amount(parts),
        ...Object.keys(PRIORITIES).map(priority => amount(parts.filter(part => part.priority === priority)))];
    });
}

const siteCard = (title, otherwise, headers, sites, cells) => card(title,
  sites.length === 0 ? muted(otherwise) : table(headers, sites.slice(0, SHOWN), cells),
  sites.length > SHOWN && el('p', {class: 'muted'}, `The CSV has the other ${count(sites.length - SHOWN)}.`));
