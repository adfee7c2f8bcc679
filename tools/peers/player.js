/* global Hls */
// Plays the stream that the page's fragment names, with hls.js's defaults, and logs where it is ten times a second.
const video = document.querySelector("video");
const hls = new Hls();
let playing = null;
hls.on(Hls.Events.FRAG_CHANGED, (event, { frag }) => (playing = frag));
hls.loadSource(location.hash.slice(1));
hls.attachMedia(video);
setInterval(() => {
  if (playing) {
    const position = video.currentTime - playing.start + playing.sn * Math.round(playing.duration);
    console.log(`at ${Date.now() / 1000} ${video.currentTime} ${position} ${playing.level};`);
  }
}, 100);
