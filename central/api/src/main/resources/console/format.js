import {badge, tile} from './dom.js';

/** A site's conditions, worst first, each with its label and the CSS variable of its colour. */
export const CONDITIONS = {
  unknown: ['Unknown', '--unknown'],
  budget_pending: ['Budget pending', '--down'],
  forwarder_down: ['Forwarder down', '--down'],
  cut_off: ['Cut off', '--down'],
  parking: ['Viewers parked', '--parking'],
  dark: ['Viewers dark', '--down'],
  damaged: ['Pictures damaged', '--down'],
  short: ['Short of budget', '--short'],
  refusing: ['Refusing viewers', '--short'],
  recovering: ['Recovering', '--accent'],
  no_agent: ['No agent', '--idle'],
  ok: ['OK', '--ok'],
};

export const condition = site => badge(site.condition, CONDITIONS[site.condition][0] + (site.stale ? ' (stale)' : '')
  + (site.fallback ? ', fallen back' : '') + (site.maintenance ? ', maintenance' : ''));

/** A count of viewers that is known only from what the site has applied. */
export const applied = (site, viewers) => site.unheard ? '?' : count(viewers);

/** Tiles for the viewers of a site, or of all, who get nothing. */
export const unserved = ({dark, refused}) => [
  dark && tile('Dark', count(dark), 'with a tier, but no picture', 'dark'),
  refused && tile('Refused', count(refused), 'in the last few minutes', 'refusing'),
].filter(Boolean);

export const count = value => value.toLocaleString('en-US');

export const percent = (part, whole) => `${whole > 0 ? Math.round(100 * part / whole) : 0}%`;

export const words = name => name.replaceAll('_', ' ');

export const siteName = site => site.name || `Site ${site.site}`;

export const clock = wallMs => new Date(wallMs).toLocaleTimeString('en-GB');

/** In the form that a field for times takes. */
export const localTime = wallMs => new Date(wallMs).toLocaleString('sv-SE');

/** The other moment with the same local time, in the hour that comes twice when summer time ends. */
export const twinOf = wallMs => [-60, -30, 30, 60].map(minutes => wallMs + minutes * 60_000)
  .find(otherMs => (new Date(otherMs).getTimezoneOffset() - new Date(wallMs).getTimezoneOffset()) * 60_000 === otherMs - wallMs);

export const dateTime = wallMs => new Date(wallMs).toLocaleString('sv-SE', twinOf(wallMs) && {timeZoneName: 'shortOffset'});

/** A time, with its date unless that is today. */
export const moment = wallMs => new Date(wallMs).toDateString() === new Date().toDateString() ? clock(wallMs) : dateTime(wallMs);

export function rate(kbps) {
  const [unit, size] = [['Tbit/s', 1e9], ['Gbit/s', 1e6], ['Mbit/s', 1e3]].find(([, size]) => kbps >= size) ?? ['kbit/s', 1];
  return `${Number((kbps / size).toPrecision(3))} ${unit}`;
}
