// One viewer at an earlier time.

import {search} from './api.js';
import {card, el, link, muted, show, table} from './dom.js';
import {dateTime, siteName} from './format.js';
import {address, csvButton, gapNotes, timeField, timeIn} from './period.js';

const HOUR_MS = 3_600_000;

const maySee = caller => ['operator', 'viewing_history'].includes(caller.role);

/** Leads to this page, if the caller may see it. */
export function earlierForm(caller, number, atMs, ...more) {
  const submit = event => {
    event.preventDefault();
    location.hash = `#/viewer/${number}/at/${timeIn(event.target.at)}`;
  };
  return maySee(caller)
    ? el('form', {class: 'row', id: 'earlier', submit}, timeField('at', 'Time', atMs), el('button', {}, 'Why at that time?'), ...more)
    : muted('Earlier times need a token with the role for viewing history.');
}

export function pastViewerPage(caller, number, atMs) {
  const question = () => `/v1/history/viewers/${number}?at_ms=${atMs}`;
  const gaps = el('div', {id: 'gaps'});
  const body = el('div', {class: 'sections', id: 'why'});
  let done = !maySee(caller);

  async function refresh() {
    if (done) {
      return;
    }
    const viewer = await search(question());
    const isPlace = ({event}) => JSON.stringify(event) === JSON.stringify(viewer.place);
    const around = {from: viewer.at_ms - HOUR_MS, to: viewer.at_ms + HOUR_MS, sites: String(viewer.site)};
    done = true;
    show(gaps, gapNotes(viewer.gaps));
    show(body,
      card(`At ${dateTime(viewer.at_ms)}`, viewer.explanation, 'site' in viewer
        && el('p', {}, link(address('timeline', around), `The timeline of ${siteName({site: viewer.site, name: viewer.site_name})}`))),
      viewer.events.length > 0 && card('Around that time, newest first', table(['When', 'What'], viewer.events.reverse(),
        ({event, explanation}) => [link(`#/viewer/${number}/at/${event.at_ms}`, dateTime(event.at_ms)), explanation],
        told => isPlace(told) ? 'current' : '')));
  }

  const form = earlierForm(caller, number, Number(atMs), csvButton(question, `viewer-${number}`, gaps), link(`#/viewer/${number}`, 'Now'));
  return {title: `Viewer ${number}`, nodes: [el('h1', {}, `Viewer ${number}`), form, gaps, body], refresh, everyMs: 2000};
}
