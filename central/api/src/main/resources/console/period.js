// What the pages of the history share: a period that lives in the address, an answer's gaps, and its CSV.

import {download, search} from './api.js';
import {el, link, show} from './dom.js';
import {dateTime, localTime, twinOf} from './format.js';

const LENGTHS_MS = {'1h': 3_600_000, '6h': 21_600_000, '24h': 86_400_000, '7d': 604_800_000};
const FRESH_MS = 15_000;
const NAMED_GAPS = 3;

export const minute = wallMs => dateTime(wallMs).replace(/(:\d\d):\d\d/, '$1');

export const timeField = (name, label, wallMs) => el('label', {}, `${label} `,
  el('input', {type: 'datetime-local', step: 1, name, required: '', 'data-ms': wallMs, value: localTime(wallMs).replace(' ', 'T')}));

const isEdited = field => Date.parse(field.value) !== Date.parse(field.defaultValue);

/** Of a time that comes twice, it is the last that has passed. */
export function timeIn(field) {
  const firstMs = Date.parse(field.value);
  return !isEdited(field) ? Number(field.dataset.ms) : twinOf(firstMs) <= Date.now() ? twinOf(firstMs) : firstMs;
}

export const address = (page, fields) => `#/${page}?${query(fields)}`;

export const query = fields => new URLSearchParams(Object.entries(fields).filter(([, value]) => value));

export const csvButton = (path, name, outcome) => el('button', {type: 'button', id: 'csv',
  click: () => download(path(), `${name}.csv`).catch(error => show(outcome, el('div', {class: 'alarm critical'}, error.message)))}, 'CSV');

export const gapNotes = gaps => gaps.length === 0 ? [] : el('div', {class: 'alarm unknown'}, el('b', {}, 'Incomplete'),
  gaps.slice(0, NAMED_GAPS).map(gap => `From ${minute(gap.from_ms)} to ${minute(gap.to_ms)}, ${gap.explanation}. `),
  gaps.length > NAMED_GAPS && `There are ${gaps.length - NAMED_GAPS} more gaps.`);

/**
 * A page that asks one question about a period. `draw(answer, chosen, width)` returns or promises its nodes, where `chosen`
 * has the period's fields for links to other such pages.
 */
export function periodPage({title, page, path, given, usual, ofSites, draw}) {
  const {last, from, to, sites, region} = Object.fromEntries(new URLSearchParams(given));
  const chosen = Number(from) > 0 && Number(to) > 0 ? {from, to} : {last: Object.hasOwn(LENGTHS_MS, last) ? last : usual};
  const fromMs = () => Number(chosen.from ?? Date.now() - LENGTHS_MS[chosen.last]);
  const question = () => `${path}${query({from_ms: fromMs(), to_ms: chosen.to, sites, region})}`;
  const gaps = el('div', {id: 'gaps'});
  const body = el('div', {class: 'sections'}, el('p', {class: 'muted'}, 'Reading the history…'));
  const submit = event => {
    event.preventDefault();
    const form = Object.fromEntries(new FormData(event.target));
    const edited = [event.target.from, event.target.to].some(isEdited);
    location.hash = address(page, {...edited ? {from: timeIn(event.target.from), to: timeIn(event.target.to)} : chosen,
      sites: form.sites?.trim(), region: form.region?.trim()});
  };
  const text = (name, label, value = '') => el('input', {name, size: 10, placeholder: label, 'aria-label': label, value});
  const form = el('form', {class: 'row', id: 'period', submit},
    Object.keys(LENGTHS_MS).map(each => each === chosen.last ? el('b', {}, each) : link(address(page, {last: each, sites, region}), each)),
    timeField('from', 'From', fromMs()), timeField('to', 'To', Number(chosen.to ?? Date.now() + 60_000)),
    ofSites ? [text('sites', 'Sites', sites), text('region', 'or a region', region)] : [],
    el('button', {class: 'primary'}, 'Show'), csvButton(question, page.replace('/', '-'), gaps));
  let dueMs = 0;

  async function refresh() {
    if (Date.now() >= dueMs) {
      const askedMs = Date.now();
      const answer = await search(question()).catch(error => {
        if (!dueMs) {
          show(body);
        }
        throw error;
      });
      dueMs = chosen.to < askedMs ? Infinity : Date.now() + Math.max(FRESH_MS, 50 * (Date.now() - askedMs));
      show(gaps, gapNotes(answer.gaps));
      show(body, await draw(answer, chosen, form.clientWidth));
    }
  }

  const heading = title + (region ? ` of ${region}` : sites ? ` of ${kindOf(sites)}${sites}` : '');
  return {title: heading, nodes: [el('h1', {}, heading), form, gaps, body], refresh, everyMs: 2000};
}

/** `sites` is a number, a list of numbers, or a name. */
const kindOf = sites => /^\d+$/.test(sites) ? 'site ' : /^[\d\s,/-]+$/.test(sites) ? 'sites ' : '';
