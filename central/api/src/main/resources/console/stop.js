// Ending a viewer's session, and letting it back.

import {change} from './api.js';
import {el, show} from './dom.js';

const OUTCOMES = {
  pending: 'Saved. The site applies it as soon as it can.',
  superseded: 'Nothing was changed, since another change came first. Try again.',
};

export function stopControl(number) {
  const node = el('div', {class: 'row', id: 'stop', tabindex: -1});
  const outcome = el('output');
  let drawn = '';

  const button = (text, click, tone = '') => el('button', {type: 'button', class: tone, click}, text);

  /** The keyboard's focus stays here, though its button goes. */
  function offer(...children) {
    const focused = node.contains(document.activeElement);
    node.replaceChildren(...children);
    if (focused) {
      node.focus({preventScroll: true});
    }
  }

  async function send(site, body) {
    offer(outcome);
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
    const confirm = () => offer(
      button('Cancel', () => draw(site, stopped)),
      button('End it, and refuse it until it is let back', () => send(site, {stopped: true}), 'danger'));
    offer(stopped ? button('Let it watch again', () => send(site)) : button('End its session…', confirm), outcome);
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
