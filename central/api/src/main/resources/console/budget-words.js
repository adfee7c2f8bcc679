// What a budget's preview and outcome mean. Each function gives a tone and a sentence.

import {count, moment, rate} from './format.js';

const viewers = number => `${count(number)} viewer${number === 1 ? '' : 's'}`;

/** Such as "lower 8 viewers and park 4 viewers"; empty if it harms nobody. */
export function harm({lowered, parked}) {
  return [lowered && `lower ${viewers(lowered)}`, parked && `park ${viewers(parked)}`].filter(Boolean).join(' and ');
}

/** `ended` lists the limits that the change would replace or withdraw, and `exceededKbps` a normal budget that it would exceed. */
export function foreseen(impact, {budgets: [{kbps: askedKbps, withdraw}], expires_in_s: lastsS, starts_wall_ms: startsMs, maintenance}, ended, exceededKbps) {
  const {lowered, parked, viewers: all, unmeasured, refused, need_kbps: needKbps, budget_kbps: budgetKbps, budget_now_kbps: nowKbps} = impact;
  const rise = budgetKbps > nowKbps;
  return [parked ? 'parking' : lowered || exceededKbps || (ended.length && !withdraw) ? 'short' : '', [
    'Nothing has changed yet.',
    rise ? `${withdraw ? 'It' : 'This is no cut: it'} raises the budget from ${rate(nowKbps)}.`
      : `It would lower ${count(lowered)} and park ${count(parked)} of ${viewers(all)}.`,
    parked && 'A parked viewer has no picture.',
    ended.length && `It ${withdraw ? 'withdraws' : 'replaces'} ${ended.map(described).join(', and ')}.`,
    startsMs && `It would start at ${moment(startsMs)}; these figures are for the present audience.`,
    maintenance && 'The site would page nobody while it stands.',
    !withdraw && (lastsS ? `It would last until ${moment((startsMs ?? Date.now()) + 1000 * lastsS)}.` : 'It would last until it is withdrawn.'),
    budgetKbps < askedKbps ? `The budget would be ${rate(budgetKbps)}, because a lower limit also holds.`
      : (withdraw || rise) && `The budget would be ${rate(budgetKbps)}.`,
    exceededKbps && `That is above the normal ${rate(exceededKbps)}: TV could take more than its share of the uplink.`,
    `Everyone at goal needs ${rate(needKbps)}${refused ? `, with ${viewers(refused)} lately refused` : ''}.`,
    unmeasured && `That is an estimate, with no fresh measurement of ${viewers(unmeasured)}.`,
  ].filter(Boolean).join(' ')];
}

/** One that is due is marked as withdrawn until it binds. */
export const isOver = ({withdrawn, start}) => withdrawn && start?.stage !== 'due';

export const isDue = ({start}) => Boolean(start) && start.stage !== 'started';

/** Such as "5 Mbit/s from noc (by anna), until 20:15:00". */
export function described({kbps, source, who, expires_wall_ms: expiresMs, start, maintenance, note}) {
  return [
    `${rate(kbps)} from ${start ? source.replace(/@[^@]*$/, '') : source}${who ? ` (by ${who})` : ''}`,
    start && `, ${isDue({start}) ? 'due at' : 'since'} ${moment(start.wall_ms)}`,
    expiresMs && `, until ${moment(expiresMs)}`,
    maintenance && ', for maintenance',
    note && ` (note: ${note})`,
  ].filter(Boolean).join('');
}

/** What has become of a change that was saved, going by the site as it is now. */
export function standing({request: {source, budgets: [{withdraw, kbps}]}, call, applied}, {summary, budget}) {
  const newest = budget.declarations.find(declared => declared.source === source);
  if (!newest || newest.call !== call) {
    return ['warning', `Your change no longer stands: it was ${!newest || isOver(newest) ? 'withdrawn' : `replaced by ${described(newest)}`}.`];
  }
  if (isDue(newest)) {
    return ['ok', `Due at ${moment(newest.start.wall_ms)}.`];
  }
  if (newest.withdrawn && !withdraw) {
    return ['', 'Your budget has expired.'];
  }
  if (!applied) {
    return ['warning', `Pending: the controllers have saved the ${withdraw ? 'withdrawal' : 'budget'}, but the site has not `
      + 'confirmed it. If it is out of touch, it keeps its present load, and applies this first when it returns. There is no need to repeat it.'];
  }
  return ['ok', `${withdraw ? 'Withdrawn' : 'In force'}: ${rate(summary.committed_kbps)} committed of ${rate(summary.budget_kbps)}.`
    + (summary.budget_kbps < kbps ? ' A lower limit also holds.' : '')
    + (summary.budget_kbps > summary.normal_kbps ? ` That is above the normal ${rate(summary.normal_kbps)}.` : '')];
}

/** For an answer that saved nothing, or may not have. */
export function failed(answer) {
  if (answer.nothing_to_withdraw) {
    return ['warning', 'There was nothing to withdraw.'];
  }
  switch (answer.state) {
    case 'superseded':
      return ['warning', 'No effect: somebody changed this source’s declaration first. Preview again.'];
    case 'refused':
      return ['critical', `Refused: ${answer.error}.`];
    default:
      return ['warning', 'No leader answered in time. It may still take effect, and is safe to repeat.'];
  }
}
