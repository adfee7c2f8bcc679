// What a budget's preview and outcome mean. Each function gives a tone and a sentence.

import {count, rate} from './format.js';

const viewers = number => `${count(number)} viewer${number === 1 ? '' : 's'}`;

/** Such as "lower 8 viewers and park 4 viewers"; empty if it harms nobody. */
export function harm({lowered, parked}) {
  return [lowered && `lower ${viewers(lowered)}`, parked && `park ${viewers(parked)}`].filter(Boolean).join(' and ');
}

export function foreseen(impact, askedKbps) {
  const {lowered, parked, viewers: all, need_kbps: needKbps, budget_kbps: budgetKbps} = impact;
  return [parked ? 'parking' : lowered ? 'short' : '', [
    `Nothing has changed yet. It would lower ${count(lowered)} and park ${count(parked)} of ${viewers(all)}.`,
    parked && 'A parked viewer has no picture.',
    budgetKbps < askedKbps && `The budget would be ${rate(budgetKbps)}, because a lower limit also holds.`,
    `Everyone at goal needs ${rate(needKbps)}.`,
  ].filter(Boolean).join(' ')];
}

export function outcomeOf(answer, {withdraw, kbps}) {
  const load = `${rate(answer.committed_kbps)} committed of ${rate(answer.budget_kbps)}`;
  if (answer.nothing_to_withdraw) {
    return ['warning', 'There was nothing to withdraw.'];
  }
  switch (answer.state) {
    case 'in_force':
      return ['ok', `${withdraw ? 'Withdrawn' : 'In force'}: ${load}.${answer.budget_kbps < kbps ? ' A lower limit also holds.' : ''}`];
    case 'pending':
      return ['warning', `Pending: the controllers have saved the ${withdraw ? 'withdrawal' : 'budget'}, but the site is out `
        + 'of touch. It keeps its present load, and applies this first when it returns. There is no need to repeat it.'];
    case 'superseded':
      return ['warning', 'No effect: this source has made a newer declaration.'];
    case 'refused':
      return ['critical', `Refused: ${answer.error}.`];
    default:
      return ['warning', 'No leader answered in time. It may still take effect, and is safe to repeat.'];
  }
}
