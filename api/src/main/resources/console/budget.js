// Changing a site's budget. Every change is previewed first, and the button that makes it says whom it would harm.

import {call, Refusal} from './api.js';
import {described, failed, foreseen, harm, standing} from './budget-words.js';
import {el, muted, show} from './dom.js';
import {rate} from './format.js';

const SHARES_OF_LOAD = [0.75, 0.5, 0.3];
const PREVIEW_LASTS_MS = 30_000;
const SOURCE = 'operator';
const READING_PREFIX = /^reading /;
const UPLINK = 'the uplink';

export function budgetForm(site, mayChange, changed) {
  const mbps = el('input', {id: 'mbps', type: 'number', min: 0, step: 'any', required: '', 'aria-label': 'Budget in Mbit/s'});
  const minutes = el('input', {id: 'minutes', type: 'number', min: 1, placeholder: 'no end', 'aria-label': 'Minutes until it expires'});
  const outcome = el('output', {id: 'outcome'});
  const confirmation = el('div', {class: 'row'});
  const declarations = el('div', {class: 'stack', id: 'declarations', click: withdrawClicked});
  let latest = {summary: {committed_kbps: 0}, budget: {declarations: []}};

  // The preview that is on the page or on its way. An answer to any other is dropped.
  let proposal = null;

  // The change whose outcome is on the page, with the ledger's version that holds it.
  let saved = null;

  const newestOf = source => latest.budget.declarations.find(declared => declared.source === source);

  function say(tone, text, ...buttons) {
    outcome.className = tone;
    show(outcome, text || null);
    confirmation.replaceChildren(...buttons);
  }

  function forget(text = '') {
    proposal = saved = null;
    say('', text);
  }

  /** A preview that fails must not keep an operator from cutting a budget, so the button is offered then too. */
  async function propose(source, figure, verb, expiresInS = 0) {
    // With the very next sequence, the change has no effect if somebody else's gets in first.
    const before = newestOf(source);
    const request = {source, sequence: (before?.sequence ?? 0) + 1, budgets: [{site, ...figure}], expires_in_s: expiresInS};
    const ended = before?.withdrawn ? undefined : before;
    const action = ended && !figure.withdraw ? `${verb} in place of ${rate(ended.kbps)}` : verb;
    forget('Working it out…');
    const mine = proposal = {madeMs: Date.now(), budgetKbps: latest.summary.budget_kbps, source, sequence: before?.sequence};
    const {total, failure, wrong} = await preview(request, mayChange);
    if (proposal !== mine) {
      return;
    }
    // The second click of a double click was aimed at whatever stood there before.
    const buttons = (tone, text) => mayChange
      ? [el('button', {type: 'button', id: 'declare', class: tone, click: event => event.detail > 1 || declare(request)}, text)]
      : [];
    if (wrong) {
      proposal = null;
      say('critical', `Refused: ${failure}.`);
    } else if (failure) {
      say('critical', `No preview: ${failure}.`, ...buttons('danger', `${action} without a preview`));
    } else {
      // A fresh plan moves a few viewers under any budget, but only a smaller one forces anybody down.
      const harmful = total.budget_kbps < mine.budgetKbps && harm(total);
      say(...foreseen(total, figure, ended),
        ...buttons(harmful && total.parked ? 'danger' : 'primary', harmful ? `${action}: ${harmful}` : action));
    }
  }

  async function declare(request) {
    forget('Sending…');
    try {
      const {sites: [answer]} = await call('/v1/budgets', request);
      if (['in_force', 'pending'].includes(answer.state) && !answer.nothing_to_withdraw) {
        forget('Saved.');
        saved = {request, version: answer.version, applied: answer.state === 'in_force'};
      } else {
        say(...failed(answer));
      }
    } catch (error) {
      say('critical', error instanceof Refusal ? error.message : 'No answer. It may still take effect, and is safe to repeat.');
    }
    changed().catch(() => {}); // the page's own refresh reports a failure
  }

  function submit(event) {
    event.preventDefault();
    const expiresInS = Math.round((minutes.valueAsNumber || 0) * 60);
    propose(SOURCE, {kbps: Math.round(mbps.valueAsNumber * 1000)}, `Declare ${mbps.valueAsNumber} Mbit/s`, expiresInS);
  }

  function withdrawClicked({target: {dataset: {source}}, detail: clicks}) {
    if (source && clicks <= 1) {
      propose(source, {withdraw: true}, `Withdraw the limit from ${source}`);
    }
  }

  function chooseShare(share) {
    mbps.value = Math.round(latest.summary.committed_kbps * share / 100) / 10;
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

  const isOutdated = ({madeMs, budgetKbps, source, sequence}) =>
    budgetKbps !== latest.summary.budget_kbps || sequence !== newestOf(source)?.sequence || Date.now() - madeMs > PREVIEW_LASTS_MS;

  function update(now) {
    latest = now;
    if (proposal && isOutdated(proposal)) {
      forget('That preview is out of date. Preview again.');
    }
    if (saved && now.version >= saved.version) {
      saved.applied ||= !now.budget_pending;
      say(...standing(saved, now));
    }
    show(declarations,
      now.budget.declarations.filter(declared => !declared.withdrawn).map(declared => declarationRow(declared, mayChange)),
      'link_kbps' in now.budget && muted(`${rate(now.budget.link_kbps)} from the site's link monitor`),
      now.summary.condition === 'budget_pending'
        && muted('The budget is pending: it is saved, and the site applies it as soon as it is in touch.'));
  }

  return {node, update};
}

/** A dry run of the very request comes first, so that the preview accepts only what a declaration would. */
async function preview(request, mayChange) {
  try {
    const answer = mayChange && (await call('/v1/budgets', {...request, dry_run: true})).sites[0];
    return answer.state === 'refused'
      ? {failure: answer.error, wrong: true}
      : await call('/v1/whatif', {source: request.source, budgets: request.budgets});
  } catch (error) {
    return error instanceof Refusal ? {failure: error.message, wrong: error.status === 400} : {failure: 'the controller did not answer'};
  }
}

function declarationRow(declared, mayChange) {
  return el('div', {class: 'row'},
    described(declared),
    mayChange && declared.source !== UPLINK
      && el('button', {type: 'button', 'data-source': declared.source.replace(READING_PREFIX, '')}, 'Withdraw'));
}
