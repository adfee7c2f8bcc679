// One viewer's story: where it is, why, and how it got there.

import {call} from './api.js';
import {card, el, link, meter, muted, show, table, tile} from './dom.js';
import {condition, moment, rate, siteName} from './format.js';
import {earlierForm} from './past-viewer.js';
import {stopControl} from './stop.js';

const SEARCH_EVERY_MS = 5000;

export function viewerPage(caller, number, chosenSite) {
  const heading = el('h1', {}, `Viewer ${number}`);
  const home = el('div', {class: 'row'});
  const tiles = el('div', {class: 'tiles'});
  const why = el('div', {id: 'why'});
  const detail = el('div', {class: 'wide-narrow'});

  const stop = stopControl(number);
  let site = chosenSite;
  let searchedMs = 0;

  async function refresh() {
    if (!chosenSite && Date.now() - searchedMs > SEARCH_EVERY_MS) {
      [site, searchedMs] = [undefined, Date.now()]; // it may have gone to another site
    }
    const viewer = await call(`/v1/viewers/${number}${site ? `?site=${site}` : ''}`);
    const {place} = viewer;
    site = String(viewer.site.site);
    show(home, muted('Its site:'), link(`#/site/${site}`, siteName(viewer.site)), condition(viewer.site));
    if (caller.role === 'operator') {
      stop.update(site, viewer.stopped);
    }
    show(tiles, place ? figures(place) : []);
    show(why, card('Why', viewer.explanation, place ? el('p', {class: 'muted'}, `Link: ${place.link}`) : null,
      place?.way.length > 0 && el('p', {class: 'muted'}, `Way: uplink > ${place.way.join(' > ')}`)));
    show(detail, card('Recent moves, newest first', story(viewer.events)), place ? card('Its channel’s tiers', ladder(place)) : null);
  }

  return {title: `Viewer ${number}`, nodes: [heading, home, earlierForm(caller, number, Date.now()), tiles, why, detail, stop.node], refresh, everyMs: 1000};
}

function figures(place) {
  return [
    tile('Channel', place.channel_name, `number ${place.channel}`),
    place.unconfirmed ? tile('Tier', 'Not known', `last known: ${place.kbps ? rate(place.kbps) : 'the slate'}`, 'unknown')
      : tile('Tier', place.kbps ? rate(place.kbps) : 'Parked', place.dark ? 'no picture' : place.address,
        place.dark ? 'dark' : place.kbps ? '' : 'parking'),
    place.unconfirmed ? tile('Score', 'Not known', `goal ${place.goal.toFixed(2)}`, 'unknown')
      : tile('Score', place.score.toFixed(2), aim(place), place.dark ? 'dark' : place.score < place.min_score ? 'short' : 'ok'),
    tile('Priority', place.priority, `on a ${place.device}`),
  ];
}

/** A goal below the minimum is only the best that its link and its device allow. */
function aim({goal, min_score: minimum}) {
  return `minimum ${minimum.toFixed(2)}${goal < minimum ? `; at best ${goal.toFixed(2)} now` : ''}`;
}

function story(events) {
  return events.length === 0
    ? muted('Its site remembers none.')
    : table(['When', 'What'], events.reverse(), event => [event.record.wall_ms ? moment(event.record.wall_ms) : 'earlier', event.explanation]);
}

function hindrance(tier) {
  if (tier.unavailable) return 'out of service';
  return 'score' in tier ? 'above its ceiling' : 'cannot play';
}

function ladder(place) {
  return table(
    ['>Rate', 'Picture', '>Score', ''],
    place.tiers.reverse(),
    tier => [
      rate(tier.kbps),
      tier.picture,
      tier.score?.toFixed(2) ?? '',
      tier.option ? meter(tier.score - 1, 4) : muted(hindrance(tier)),
    ],
    tier => tier.kbps === place.kbps && !place.unconfirmed ? 'current' : '');
}
