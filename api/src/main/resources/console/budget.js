// Changing a site's budget. Enter only previews; the button that declares says whom it would lower or park.

import {call, Refusal} from './api.js';
import {foreseen, harm, outcomeOf} from './budget-words.js';
import {el, muted, show} from './dom.js';
import {clock, rate} from './format.js';

const SHARES_OF_LOAD = [0.75, 0.5, 0.3];
const PREVIEW_LASTS_MS = 30_000;
const READING_PREFIX = /^reading /;
const UPLINK = 'the uplink';

export function budgetForm(site, changed) {
  const mbps = el('input', {id: 'mbps', type: 'number', min: 0, step: 'any', required: '', 'aria-label': 'Budget in Mbit/s'});
  const minutes = el('input', {type: 'number', min: 1, placeholder: 'no end', 'aria-label': 'Minutes until it expires'});
  const outcome = el('output', {id: 'outcome'});
  const confirmation = el('div', {class: 'row'});
  const declarations = el('div', {class: 'stack', id: 'declarations', click: withdrawClicked});
  let summary = {committed_kbps: 0};

  // The preview that is on the page or on its way. An answer to any other is dropped.
  let proposal = null;

  function say(tone, text, ...buttons) {
    outcome.className = tone;
    outcome.textContent = text;
    confirmation.replaceChildren(...buttons);
  }

  function forget(text = '') {
    proposal = null;
    say('', text);
  }

  /** A preview that fails must not keep an operator from cutting a budget, so the button is offered then too. */
  async function propose(request, verb) {
    const [{kbps, withdraw}] = request.budgets;
    const mine = proposal = {madeMs: Date.now(), budgetKbps: summary.budget_kbps};
    const button = (tone, text) => el('button', {type: 'button', id: 'declare', class: tone, click: () => declare(request)}, text);
    say('', 'Working it out…');
    const {total, failure, wrong} = await call('/v1/whatif', {source: request.source, budgets: request.budgets})
      .catch(error => error instanceof Refusal
        ? {failure: error.message, wrong: error.status === 400}
        : {failure: 'the controller did not answer'});
    if (proposal !== mine) {
      return;
    }
    if (wrong) {
      say('critical', failure);
    } else if (failure) {
      say('critical', `No preview: ${failure}.`, button('danger', `${verb} without a preview`));
    } else if (total.budget_kbps < mine.budgetKbps && harm(total)) {
      // A fresh plan moves a few viewers under any budget, but only a smaller one forces anybody down.
      say(...foreseen(total, kbps), button(total.parked ? 'danger' : 'primary', `${verb}: ${harm(total)}`));
    } else if (withdraw) {
      await declare(request);
    } else {
      say(...foreseen(total, kbps), button('primary', verb));
    }
  }

  async function declare(request) {
    forget('Sending…');
    const words = await call('/v1/budgets', request).then(
      ({sites: [answer]}) => outcomeOf(answer, request.budgets[0]),
      error => ['critical', error instanceof Refusal ? error.message : 'No answer. It may still take effect, and is safe to repeat.']);
    forget();
    say(...words);
    changed().catch(() => {}); // the page's own refresh reports a failure
  }

  function submit(event) {
    event.preventDefault();
    const budgets = [{site, kbps: Math.round(mbps.valueAsNumber * 1000)}];
    const expiresInS = Math.round((minutes.valueAsNumber || 0) * 60);
    propose({source: 'operator', budgets, expires_in_s: expiresInS}, `Declare ${mbps.valueAsNumber} Mbit/s`);
  }

  function withdrawClicked({target: {dataset: {source, sequence}}}) {
    if (source) {
      propose({source, sequence: Number(sequence), budgets: [{site, withdraw: true}]}, 'Withdraw');
    }
  }

  function chooseShare(share) {
    mbps.value = Math.round(summary.committed_kbps * share / 100) / 10;
    node.requestSubmit();
  }

  const node = el('form', {class: 'stack', submit, input: () => forget()},
    el('div', {class: 'row'}, mbps, muted('Mbit/s, for'), minutes, muted('minutes')),
    el('div', {class: 'row'},
      SHARES_OF_LOAD.map(share => el('button', {type: 'button', click: () => chooseShare(share)}, `${share * 100}%`)),
      muted('of the present load')),
    el('div', {class: 'row'}, el('button', {id: 'preview'}, 'Preview')),
    outcome,
    confirmation,
    declarations);

  function update({summary: now, budget}) {
    summary = now;
    if (proposal && (proposal.budgetKbps !== now.budget_kbps || Date.now() - proposal.madeMs > PREVIEW_LASTS_MS)) {
      forget('That preview is out of date. Preview again.');
    }
    show(declarations,
      budget.declarations.filter(declared => !declared.withdrawn).map(declarationRow),
      'link_kbps' in budget && muted(`${rate(budget.link_kbps)} from the site's link monitor`),
      now.condition === 'budget_pending'
        && muted('The budget is pending: it is saved, and the site applies it as soon as it is in touch.'));
  }

  return {node, update};
}

function declarationRow({kbps, source, sequence, expires_wall_ms: expiresMs, link_reading: isReading}) {
  // A source's sequence need not be a time, so the next one is taken from its own. A reading needs none.
  const next = isReading ? 0 : sequence + 1;
  return el('div', {class: 'row'},
    `${rate(kbps)} from ${source}${expiresMs ? `, until ${clock(expiresMs)}` : ''}`,
    source !== UPLINK
      && el('button', {type: 'button', 'data-source': source.replace(READING_PREFIX, ''), 'data-sequence': next}, 'Withdraw'));
}
