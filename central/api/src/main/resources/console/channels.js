// Who watches which channel, and at which tier.

import {call} from './api.js';
import {auditTable} from './cluster.js';
import {badge, card, el, link, meter, muted, table, tile} from './dom.js';
import {count, dateTime, rate} from './format.js';
import {address, minute, periodPage} from './period.js';
import {plot} from './plot.js';

const SHOWN = 500;
const TONES = ['ok', 'advice', 'unknown', 'short', 'key-sent', 'dark', 'no_agent'];

export const channelsPage = (caller, given) =>
  periodPage({title: 'Channels', page: 'channels', path: '/v1/channels?', given, usual: '1h', draw: drawAll});

export const channelPage = (caller, number, given) =>
  periodPage({title: `Channel ${number}`, page: `channel/${number}`, path: `/v1/channels/${number}?steps=400&`, given, usual: '1h', draw: drawOne});

function drawAll({channels, to_ms: toMs}, chosen) {
  return card(`Most watched first, at ${minute(toMs)}`,
    table(['>Number', 'Channel', '>Viewers', '', '>Lowered', '>Parked', '>On all uplinks', '>Mean', '>Peak', 'Peak at'], channels.slice(0, SHOWN), channel => [
      channel.channel, link(address(`channel/${channel.channel}`, chosen), channel.name), count(channel.viewers),
      meter(channel.viewers, channels[0].viewers), count(channel.lowered), count(channel.parked), rate(channel.load_kbps),
      count(Math.round(channel.mean_viewers)), count(channel.peak_viewers), channel.peak_ms ? minute(channel.peak_ms) : '']),
    channels.length > SHOWN && muted(`The CSV has the other ${count(channels.length - SHOWN)}.`));
}

async function drawOne(history, chosen, width) {
  const {figures, tiers, counts} = history;
  const changes = (await call('/v1/audit')).entries.filter(entry => entry.wall_ms >= history.from_ms && entry.wall_ms <= history.to_ms
    && new RegExp(`\\bchannel ${figures.channel}\\b`).test(entry.detail));
  const rates = [...new Set(counts.map(each => each.kbps))].sort((a, b) => b - a);
  const lines = rates.map((kbps, i) =>
    ({label: kbps ? rate(kbps) : 'Parked', tone: kbps ? TONES[i % TONES.length] : 'parking', of: step => step[kbps] ?? 0}));
  return [
    el('div', {class: 'tiles'},
      tile('Name', figures.name, `at ${minute(history.to_ms)}`),
      tile('Viewers', count(figures.viewers), `${count(figures.lowered)} lowered, ${count(figures.parked)} parked`),
      tile('Peak', count(figures.peak_viewers), figures.peak_ms ? `at ${minute(figures.peak_ms)}` : ''),
      tile('Load', rate(figures.load_kbps), 'on all uplinks')),
    ...history.rules.length ? [card('Rules, running or due', ruleTable(history.rules))] : [],
    card('Viewers by tier', plot({...history, steps: stepsOf(counts)}, lines, count, width)),
    card('Tiers', table(['>Rate', 'Picture', 'Address', '>Viewers', '', '>Lowered', '>Sites', ''], tiers, tier => [
      tier.kbps ? rate(tier.kbps) : 'slate', tier.picture, tier.address, count(tier.viewers), meter(tier.viewers, figures.viewers),
      count(tier.lowered), count(tier.sites), outage(history.disabled_tiers.find(each => each.kbps === tier.kbps))])),
    card('Changes to this channel, newest first', changes.length === 0 ? muted('There were none.') : auditTable(changes),
      el('p', {}, link(address('timeline', chosen), "The sites' budgets and alarms in this period"))),
  ];
}

const outage = disabled => disabled
  ? badge('warning', `Disabled${disabled.until_wall_ms ? ` until ${dateTime(disabled.until_wall_ms)}` : ''}`) : '';

function ruleTable(rules) {
  return table(['Least priority', '>Reserved tier', 'Region', 'From', 'Until'], rules, rule => [
    rule.priority, rule.reserve_kbps ? rate(rule.reserve_kbps) : '', rule.region || 'everywhere',
    rule.from_wall_ms ? dateTime(rule.from_wall_ms) : 'at once', rule.until_wall_ms ? dateTime(rule.until_wall_ms) : 'it is cleared']);
}

function stepsOf(counts) {
  const steps = new Map();
  counts.forEach(each => steps.set(each.minute_ms, {...steps.get(each.minute_ms), from_ms: each.minute_ms, [each.kbps]: each.viewers}));
  return [...steps.values()];
}
