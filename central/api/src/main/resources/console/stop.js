// Ending a viewer's session, and letting it back.

import {change} from './api.js';
import {el, show} from './dom.js';

const OUTCOMES = {
  pending: 'Saved. The site applies it as soon as it can.',
  superseded: 'Nothing was changed, since another change came first. Try again.',
};

export function stopControl(number) {
  const node = el('div', {class: 'row', id: 'stop'});
  const outcome = el('output');
  let drawn = '';

  const button = (text, click, tone = '') => el('button', {type: 'button', class: tone, click}, text);

  async function send(site, body) {
    node.replaceChildren(outcome);
    try {
      const path = `/v1/sites/${site}/priorities/${number}`;
      const inTurn = turn => body ? change(path, {...body, turn}) : change(`${path}?turn=${turn}`);
      // The first call only learns the site's turn, with which no late copy can undo a later ruling.
      const {state} = await inTurn((await inTurn('unknown')).turn);
      show(outcome, OUTCOMES[state] ?? 'In force.');
    } catch (failure) {
      show(outcome, `It may not have worked: ${failure.message}.`);
    }
    drawn = '';
  }

  function draw(site, stopped) {
    const confirm = () => node.replaceChildren(
      button('Cancel', () => draw(site, stopped)),
      button('End it, and refuse it until it is let back', () => send(site, {stopped: true}), 'danger'));
    node.replaceChildren(stopped ? button('Let it watch again', () => send(site)) : button('End its session…', confirm), outcome);
  }

  /** A refresh must not take away a question that is waiting for its answer. */
  function update(site, stopped) {
    if (drawn !== `${site} ${stopped}`) {
      drawn = `${site} ${stopped}`;
      draw(site, stopped);
    }
  }

  return {node, update};
}
