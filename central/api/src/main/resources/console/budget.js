// Changing a site's budget. Every change is previewed first, and the button that makes it says whom it would harm.

import {call, Refusal} from './api.js';
import {described, failed, foreseen, harm, isDue, isOver, standing} from './budget-words.js';
import {badge, el, muted, show} from './dom.js';
import {moment, rate} from './format.js';
import {previewFrom} from './links.js';

const SHARES_OF_LOAD = [0.75, 0.5, 0.3];
const PREVIEW_LASTS_MS = 30_000;
const READING_TAKES_MS = 1500;
const SOURCE = 'operator';
const READING_PREFIX = /^reading /;
const UPLINK = 'the uplink';

/** `link` is the name of one below the uplink, or empty. */
export function budgetForm(site, link, mayChange, changed) {
  const mbps = el('input', {id: 'mbps', type: 'number', min: 0, step: 'any', required: '', 'aria-label': 'Budget in Mbit/s'});
  const minutes = el('input', {id: 'minutes', type: 'number', min: 1, placeholder: 'no end', 'aria-label': 'Minutes until it expires'});
  const from = el('input', {id: 'from', type: 'datetime-local', 'aria-label': 'When it starts, if not at once'});
  const note = el('input', {id: 'note', maxlength: 200, placeholder: 'Note', 'aria-label': 'Note'});
  const maintenance = el('input', {id: 'maintenance', type: 'checkbox', change: () => minutes.toggleAttribute('required', maintenance.checked)});
  const outcome = el('output', {id: 'outcome', tabindex: -1});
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
  async function propose(owner, figure, verb, terms = {}) {
    const request = {source: owner, budgets: [{site, ...figure}], link, ...terms};
    const source = sourceOf(request);
    const before = newestOf(source);
    const ended = before && !isOver(before) ? before : undefined;
    const reading = figure.withdraw ? newestOf(`reading ${source}`) : undefined;
    const action = ended && !figure.withdraw ? `${verb} in place of ${rate(ended.kbps)}` : verb;
    forget('Working it out…');
    const mine = proposal = {madeMs: Date.now(), source, call: before?.call};
    const {total, above_normal: aboveNormal, failure, wrong} = await preview(request, mayChange);
    if (proposal !== mine) {
      return;
    }
    mine.basis = {kbps: total?.budget_now_kbps ?? latest.summary.budget_kbps, knownAt: performance.now()};
    const buttons = (tone, text) => mayChange ? [confirmButton(tone, text, () => declare(request))] : [];
    if (wrong) {
      proposal = null;
      say('critical', `Refused: ${failure}.`);
    } else if (failure) {
      const excess = figure.kbps > latest.summary.normal_kbps ? ', above normal,' : '';
      say('critical', `No preview: ${failure}.`, ...buttons('danger', `${action}${excess} without a preview`));
    } else {
      // A fresh plan moves a few viewers under any budget, but only a smaller one forces anybody down.
      const harmful = total.budget_kbps < total.budget_now_kbps && harm(total);
      const effects = [harmful, aboveNormal && `go above the normal ${rate(latest.summary.normal_kbps)}`].filter(Boolean).join(' and ');
      say(...foreseen(total, request, [ended, reading].filter(limit => limit && !isOver(limit)), aboveNormal && latest.summary.normal_kbps),
        ...buttons((harmful && total.parked) || aboveNormal ? 'danger' : 'primary', effects ? `${action}: ${effects}` : action));
    }
    (confirmation.firstChild ?? outcome).scrollIntoView({block: 'nearest'});
  }

  async function declare(request) {
    forget('Sending…');
    outcome.focus({preventScroll: true}); // the button that had it has gone
    try {
      const {sites: [answer]} = await call('/v1/budgets', request);
      if (['in_force', 'pending', 'due'].includes(answer.state) && !answer.nothing_to_withdraw) {
        forget('Saved.');
        saved = {request: {...request, source: sourceOf(request)}, call: answer.call, version: answer.version, applied: answer.state === 'in_force'};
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
    const terms = {
      expires_in_s: Math.round((minutes.valueAsNumber || 0) * 60),
      starts_wall_ms: from.value ? new Date(from.value).getTime() : undefined,
      note: note.value,
      maintenance: maintenance.checked,
    };
    propose(SOURCE, {kbps: Math.round(mbps.valueAsNumber * 1000)}, `${from.value ? 'Plan' : 'Declare'} ${mbps.valueAsNumber} Mbit/s${link && ` for ${link}`}`, terms);
  }

  function withdrawClicked({target: {dataset: {source}}}) {
    if (source) {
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
    el('label', {class: 'row'}, muted('From'), from, muted('or else at once')),
    el('div', {class: 'row'}, note, el('label', {class: 'row'}, maintenance, muted('Maintenance: page nobody'))),
    el('div', {class: 'row'}, el('button', {id: 'preview'}, 'Preview')),
    declarations, // above the preview, which so never pushes a button from under a finger
    outcome,
    confirmation);

  /** A preview may be ahead of the page, so only a figure that was asked for after it can show that the budget has changed. */
  const isOutdated = ({madeMs, basis, source, call: seen}, askedAt) =>
    (basis && askedAt > basis.knownAt && basis.kbps !== latest.summary.budget_kbps)
      || seen !== newestOf(source)?.call || Date.now() - madeMs > PREVIEW_LASTS_MS;

  /** `askedAt` is what `performance.now()` gave when the page asked for the site. */
  function update(now, askedAt) {
    latest = now;
    if (proposal && isOutdated(proposal, askedAt)) {
      forget('That preview is out of date. Preview again.');
    }
    if (saved && now.version >= saved.version) {
      saved.applied ||= !now.budget_pending;
      say(...standing(saved, now));
    }
    show(declarations,
      now.budget.declarations.filter(declared => !isOver(declared)).map(declared => declarationRow(declared, now.overdue, mayChange)),
      'link_kbps' in now.budget && muted(`${rate(now.budget.link_kbps)} from the site's link reading`),
      now.summary.condition === 'budget_pending'
        && muted('The budget is pending: it is saved, and the site applies it as soon as it is in touch.'));
  }

  return {node, update};
}

/** Each start is a source of its own. */
function sourceOf({source, starts_wall_ms: startsMs}) {
  return startsMs ? `${source}@${new Date(startsMs).toISOString().replace(/\.\d+/, '')}` : source;
}

/** It is dead at first: a click or tap that comes sooner was aimed at whatever stood there before, with the preview unread. */
function confirmButton(tone, text, click) {
  const button = el('button', {type: 'button', id: 'declare', class: tone, disabled: '', click}, text);
  setTimeout(() => button.removeAttribute('disabled'), READING_TAKES_MS);
  return button;
}

/**
 * A dry run of the very request comes first, so that the preview accepts only what a declaration would. It gives the request
 * its turn, with which the change has no effect if somebody else's gets in first.
 */
async function preview(request, mayChange) {
  try {
    const answer = mayChange && (await call('/v1/budgets', {...request, dry_run: true})).sites[0];
    request.budgets[0].turn = answer.turn;
    return answer.state === 'refused'
      ? {failure: answer.error, wrong: true}
      : previewFrom(request.link,
        await call('/v1/whatif', {source: sourceOf(request), budgets: request.budgets, link: request.link, at_wall_ms: request.starts_wall_ms}));
  } catch (error) {
    return error instanceof Refusal ? {failure: error.message.replace(/^budgets\[0]: /, ''), wrong: error.status === 400}
      : {failure: 'the controller did not answer'};
  }
}

function declarationRow(declared, overdue, mayChange) {
  return el('div', {class: 'row'},
    described(declared),
    overdue.includes(declared.source) && badge('warning', `Overdue since ${moment(declared.overdue_wall_ms)}`),
    mayChange && declared.source !== UPLINK
      && el('button', {type: 'button', 'data-source': declared.source.replace(READING_PREFIX, '')}, isDue(declared) ? 'Cancel' : 'Withdraw'));
}
