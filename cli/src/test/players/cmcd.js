/* global Hls, dashjs, shaka, cmcdTarget, hlsCmcdConfig, reportFromDash, reportFromShaka */

// A television whose clock is an hour slow.
const trueNow = Date.now;
Date.now = () => trueNow() - 3_600_000;

// The browser lists a call among its resources only once the answer has been read.
const trueFetch = window.fetch;
window.fetch = async (...call) => {
  const response = await trueFetch(...call);
  await response.clone().arrayBuffer();
  return response;
};

const video = document.getElementById("video");
window.onunhandledrejection = ({ reason }) => document.getElementById("assignment").append(` (${reason})`);
const players = {
  hls(target) {
    const player = new Hls({ cmcd: hlsCmcdConfig(target) });
    player.loadSource("/video/master.m3u8");
    player.attachMedia(video);
  },
  dash(target) {
    const player = dashjs.MediaPlayer().create();
    player.initialize(video, null, true);
    reportFromDash(player, target);
    player.attachSource("/video/master.mpd");
  },
  async shaka(target) {
    const player = new shaka.Player();
    reportFromShaka(player, target);
    await player.attach(video);
    await player.load("/video/master.mpd");
  },
};

window.watch = async (player, base, ticket) => {
  const call = async (path, body) => {
    const request = { method: body ? "POST" : "GET", headers: { Authorization: `Bearer ${ticket}` }, body };
    const response = await fetch(`${base}/v1/${path}`, request);
    return response.status === 503 ? call(path, body) : response.json();
  };
  for (let answer = { outcome: "pending" }; answer.outcome === "pending"; ) {
    answer = await call("tune", JSON.stringify({ channel: 3, device: "tv", bandwidth_kbps: 20000, id: answer.id }));
  }
  players[player](await cmcdTarget(base, ticket));
  for (let number = 0; ; ) {
    const { assignment } = await call(`assignment?after=${number}`);
    number = assignment?.number ?? number;
    document.getElementById("assignment").textContent = `${assignment?.kbps} ${assignment?.reason}`;
  }
};
