"use strict";
/* exported hlsCmcdConfig, reportFromDash, reportFromShaka */

// How each standard player reports its link; see docs/players.md. `target` is ".../v1/cmcd?ticket=TICKET".

/** With the time of sending, the agent can tell an event's age however wrong this device's clock is. */
const dated = (url, nowMs) => `${url}&sent=${Math.round(nowMs)}`;

// A player would send each failed event again with every later one, without bound, though it is too old to be of use.
// So these set-ups tell the player that every call has succeeded.
const DELIVERED = { status: 200 };

/** For `new Hls({cmcd: hlsCmcdConfig(target)})`. */
function hlsCmcdConfig(target) {
  return {
    version: 2,
    eventTargets: [{ url: target, events: ["t"], interval: 1 }],
    loader: ({ url, ...request }) => fetch(dated(url, Date.now()), request).then(() => DELIVERED, () => DELIVERED),
  };
}

/** dash.js sends only the keys that are listed, and has `mtp` only in the event for a response. */
function reportFromDash(player, target) {
  const enabledKeys = ["mtp", "br", "bl", "bs", "ot", "sta", "su", "ts", "ttlb"];
  const eventTargets = [{ enabled: true, url: target, events: ["rr"], enabledKeys }];
  player.updateSettings({ streaming: { cmcd: { version: 2, eventTargets } } });
  player.addRequestInterceptor(async request => {
    // Such events are dated on the page's clock, which may have slept.
    if (request.url.startsWith(target)) request.url = dated(target, performance.timeOrigin + performance.now());
    return request;
  });
  player.addResponseInterceptor(async response => (
    response.request?.url.startsWith(target) ? Object.assign(response, DELIVERED) : response));
}

/** Shaka's own CMCD has no `mtp`, so this posts its estimate after each segment. */
function reportFromShaka(player, target) {
  player.addEventListener("segmentappended", () => {
    const { estimatedBandwidth, streamBandwidth, bytesDownloaded } = player.getStats();
    if (bytesDownloaded < 2 * player.getConfiguration().abr.advanced.minTotalBytes) return; // still its default
    const bufferS = (player.getBufferedInfo().total.at(-1)?.end ?? 0) - player.getMediaElement().currentTime;
    const body = `mtp=${Math.round(estimatedBandwidth / 1000)},br=${Math.round(streamBandwidth / 1000)}`
      + `,bl=${Math.max(0, Math.round(bufferS * 1000))}`;
    fetch(target, { method: "POST", body }).catch(() => {}); // the next segment brings another
  });
}
