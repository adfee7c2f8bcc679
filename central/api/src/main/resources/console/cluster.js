// The pages about the cluster itself: controllers and the audit trail.

import {call} from './api.js';
import {badge, card, el, link, muted, show, table} from './dom.js';
import {dateTime, words} from './format.js';

const SHOWN_RANGES = 10;

export function alarmList(status) {
  return status.alarms.map(alarm => el('div', {class: `alarm ${alarm.critical ? 'critical' : alarm.advice ? 'advice' : 'warning'}`},
    el('b', {}, words(alarm.name)),
    alarm.detail,
    alarm.sites === '' ? link('#/controllers', 'Controllers') : sitesLink(alarm.sites)));
}

/** `sites` is a list such as "3,10-19", where "1-5/2" stands for 1, 3 and 5. */
function sitesLink(sites) {
  if (/^\d+$/.test(sites)) {
    return link(`#/site/${sites}`, `Site ${sites}`);
  }
  const listed = sites.split(',').flatMap(range => {
    const [first, last, step] = range.split(/[-/]/).map(Number);
    return step ? Array.from({length: (last - first) / step + 1}, (_, i) => first + i * step) : range;
  });
  return link(`#/sites/${sites}`, listed.length > SHOWN_RANGES ? 'These sites' : `Sites ${listed.join(',')}`);
}

export function controllersPage() {
  const alarms = el('div', {class: 'alarms'});
  const controllers = el('div');
  const detail = el('div', {class: 'halves'});

  function refresh(status) {
    show(alarms, alarmList(status));
    show(controllers, card('Controllers', controllerTable(status)));
    show(detail, card('Shards', shardTable(status)), card(`Checks of controller ${status.controller}`, checkTable(status)));
  }

  return {title: 'Controllers', nodes: [alarms, controllers, detail], refresh, everyMs: 1000};
}

function controllerTable(status) {
  return table(['Controller', 'State', 'Version', '>Shards led', '>Shards held', 'Peers', 'Agents', 'API'], status.controllers, each => [
    each.id === status.controller ? `${each.id} (this one)` : each.id,
    !each.reachable ? badge('critical', each.gone ? 'Gone' : 'Unreachable') : each.draining ? badge('warning', 'Draining') : badge('ok', 'Up'),
    each.version,
    each.shards_led,
    each.shards_held,
    each.addresses.peers,
    each.addresses.sites,
    each.addresses.api,
  ]);
}

function shardTable(status) {
  return table(['>Shard', 'State', '>Leader', 'Replicas', 'Waits for'], status.shards, shard => [
    shard.shard,
    !shard.served ? badge('critical', 'No quorum') : shard.moving ? badge('warning', 'Moving') : badge('ok', 'Served'),
    shard.leader ?? '',
    shard.replicas.join(', '),
    shard.waiting_for,
  ]);
}

function checkTable(status) {
  return table(['Check', 'State', 'Detail'], status.checks, check => [
    check.name,
    check.passing ? badge('ok', 'Passing') : badge(check.needed_for_readiness ? 'critical' : 'warning', 'Failing'),
    check.detail,
  ]);
}

const inLocalTime = detail => detail.replace(/(?<= (?:from|until) )\d{4}-\d\d-\d\dT[\d:]{8}Z/g, time => dateTime(Date.parse(time)));

export const auditTable = entries => table(['When', 'Who', 'Action', 'Detail'], entries.reverse(),
  entry => [dateTime(entry.wall_ms), entry.who, entry.action, inLocalTime(entry.detail)]);

export function auditPage() {
  const trail = el('div');

  async function refresh() {
    const {entries, incomplete} = await call('/v1/audit');
    show(trail,
      incomplete && el('p', {}, badge('warning', 'Some shards gave no sure answer, so the newest entries may be missing.')),
      entries.length === 0
        ? muted('Nothing has been changed yet.')
        : auditTable(entries));
  }

  return {title: 'Audit trail', nodes: [card('Audit trail, newest first', trail)], refresh, everyMs: 3000};
}
