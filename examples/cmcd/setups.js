"use strict";
/* exported cmcdTarget, hlsCmcdConfig, reportFromDash, reportFromShaka */

// How each standard player reports its link; see docs/players.md.

/** The `target` for these set-ups. Its pass can only report, and is in the fragment, which no request carries. */
async function cmcdTarget(agentUrl, ticket) {
  const response = await fetch(`${agentUrl}/v1/pass`, { headers: { Authorization: `Bearer ${ticket}` } });
  const { pass, error } = await response.json();
  if (!pass) throw new Error(error);
  return `${agentUrl}/v1/cmcd#${pass}`;
}

/** URLs end up in logs, so the pass goes in a header. */
function partsOfTarget(target) {
  const [url, pass] = target.split("#");
  return { url, headers: pass ? { "Tiercast-Pass": pass } : {} };
}

/** For each target, the site's clock as it was last read. */
const siteClocks = new Map();

/** A call without data reads the clock, which changes when another agent takes the site over. */
async function readClock(target) {
  const clock = { ...siteClocks.get(target), askedMs: performance.now() };
  siteClocks.set(target, clock);
  const { url, headers } = partsOfTarget(target);
  const answer = await fetch(url, { headers }).then(response => response.json()).catch(() => ({}));
  if (answer.clock) Object.assign(clock, { id: answer.clock, aheadMs: answer.now_ms - performance.now() });
}

/**
 * Gives a request its URL and its pass.
 * With `sent`, the agent can tell an event's age however wrong this device's clock is. With the site's time, it also knows
 * how long the call was on its way, without which it raises no player behind a proxy.
 */
function addressed(request, target, nowMs) {
  const { url, headers } = partsOfTarget(target);
  const { id, aheadMs, askedMs = -Infinity } = siteClocks.get(target) ?? {};
  if (performance.now() - askedMs > 10_000) readClock(target);
  const dates = `sent=${Math.round(nowMs)}` + (id ? `&clock=${id}&sent_ms=${Math.floor(performance.now() + aheadMs)}` : "");
  return Object.assign(request, { url: url + (url.includes("?") ? "&" : "?") + dates, headers: { ...request.headers, ...headers } });
}

function postCmcd(request, target) {
  const { url, ...options } = addressed({ ...request }, target, Date.now());
  return fetch(url, options);
}

// A player would send each failed event again with every later one, without bound, though it is too old to be of use.
// So these set-ups tell the player that every call has succeeded.
const DELIVERED = { status: 200 };

/** For `new Hls({cmcd: hlsCmcdConfig(target)})`. */
function hlsCmcdConfig(target) {
  return {
    version: 2,
    eventTargets: [{ url: partsOfTarget(target).url, events: ["t"], interval: 1 }],
    loader: request => postCmcd(request, target).then(() => DELIVERED, () => DELIVERED),
  };
}

/** dash.js sends only the keys that are listed, and has `mtp` only in the event for a response. */
function reportFromDash(player, target) {
  const enabledKeys = ["mtp", "br", "bl", "bs", "ot", "sta", "su", "ts", "ttlb"];
  const { url } = partsOfTarget(target);
  const eventTargets = [{ enabled: true, url, events: ["rr"], enabledKeys }];
  player.updateSettings({ streaming: { cmcd: { version: 2, eventTargets } } });
  player.addRequestInterceptor(async request => {
    // Such events are dated on the page's clock, which may have slept.
    return request.url.startsWith(url) ? addressed(request, target, performance.timeOrigin + performance.now()) : request;
  });
  player.addResponseInterceptor(async response => (
    response.request?.url.startsWith(url) ? Object.assign(response, DELIVERED) : response));
}

/** Shaka's own CMCD has no `mtp`, so this posts its estimate after each segment. */
function reportFromShaka(player, target) {
  player.addEventListener("segmentappended", () => {
    const { estimatedBandwidth, streamBandwidth, bytesDownloaded } = player.getStats();
    if (bytesDownloaded < 2 * player.getConfiguration().abr.advanced.minTotalBytes) return; // still its default
    const bufferS = (player.getBufferedInfo().total.at(-1)?.end ?? 0) - player.getMediaElement().currentTime;
    const body = `mtp=${Math.round(estimatedBandwidth / 1000)},br=${Math.round(streamBandwidth / 1000)}`
      + `,bl=${Math.max(0, Math.round(bufferS * 1000))},ts=${Date.now()}`;
    postCmcd({ method: "POST", body }, target).catch(() => {}); // the next segment brings another
  });
}
