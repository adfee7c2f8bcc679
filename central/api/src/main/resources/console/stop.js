// Ending a viewer's session, and letting it back.

import {change} from './api.js';
import {el, show} from './dom.js';

export function stopControl(number) {
  const node = el('div', {class: 'row', id: 'stop'});
  const outcome = el('output');
  let drawn = '';

  const button = (text, click, tone = '') => el('button', {type: 'button', class: tone, click}, text);

  async function send(site, body) {
    node.replaceChildren(outcome);
    try {
      const {state} = await change(`/v1/sites/${site}/priorities/${number}`, body);
      show(outcome, state === 'pending' ? 'Saved. The site applies it as soon as it can.' : 'In force.');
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
