"use strict";
/* global Hls */
/* exported AssignedHls */

/** Plays the tier that the viewer is assigned, in place of the one that hls.js would choose, and measures the link. */
class AssignedHls {
  #video; #playlistOf; #onProblem; #hls; #assignment; #lastSegment; #loading; #progress;

  /** `playlistOf(channel)` is the address of a channel's master playlist. */
  constructor(video, playlistOf, onProblem) {
    this.#video = video;
    this.#playlistOf = playlistOf;
    this.#onProblem = onProblem;
  }

  follow(assignment) {
    if (assignment.state !== "watching" || assignment.channel !== this.#assignment?.channel) this.stop();
    this.#assignment = assignment;
    if (assignment.state !== "watching") return;
    if (!this.#hls) this.#open(assignment.channel);
    else if (this.#hls.levels.length > 0) this.#hls.nextLevel = this.#hls.autoLevelCapping = this.#level();
  }

  /** The running estimate of hls.js is of no use, since it begins as a guess, and never gets old. */
  measure() {
    const kbps = this.#rateOfSlowLoad() ?? this.#rateOfLastSegment();
    return kbps === undefined ? {} : { bandwidth_kbps: Math.round(kbps) };
  }

  /** Plays the present assignment again, if an error has stopped it. */
  retry() {
    if (!this.#hls && this.#assignment) this.follow(this.#assignment);
  }

  stop() {
    this.#hls?.destroy();
    this.#hls = this.#loading = null;
  }

  /** On a link that has fallen far, a segment may never finish. This is what has come of it in the last second or so. */
  #rateOfSlowLoad() {
    const stats = this.#loading?.stats;
    if (!stats?.loaded || stats.aborted || stats.loading.end) return undefined;
    const firstMs = stats.loading.first; // the wait for the first byte may be the server's
    if (this.#progress?.firstMs !== firstMs) this.#progress = { firstMs, atMs: firstMs, loaded: 0 };
    const { atMs, loaded } = this.#progress;
    const nowMs = performance.now();
    if (nowMs - atMs >= 900) {
      this.#progress = { firstMs, atMs: nowMs, loaded: stats.loaded, kbps: ((stats.loaded - loaded) * 8) / (nowMs - atMs) };
    }
    return this.#progress.kbps;
  }

  #rateOfLastSegment() {
    const { loaded, loading } = this.#lastSegment ?? {};
    if (!loading || performance.now() - loading.end > 1000) return undefined;
    return (loaded * 8) / Math.max(1, loading.end - loading.start);
  }

  #open(channel) {
    const hls = (this.#hls = new Hls({
      autoStartLoad: false,
      maxBufferLength: 10,
      maxMaxBufferLength: 10,
      preserveManualLevelOnError: true, // or one failed segment would hand the choice back to hls.js for good
    }));
    hls.on(Hls.Events.MANIFEST_PARSED, () => {
      hls.startLevel = hls.loadLevel = hls.autoLevelCapping = this.#level(); // setting a level turns the choice of hls.js off
      hls.startLoad();
    });
    // A low-latency segment comes in parts as they are made, so only a part's rate is the link's.
    const isMedia = frag => frag.type === "main" && frag.sn !== "initSegment";
    hls.on(Hls.Events.FRAG_LOADING, (_, { frag, part }) => {
      if (isMedia(frag)) this.#loading = part ?? frag; // its stats are replaced once the load begins
    });
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => {
      if (isMedia(frag)) this.#lastSegment = (part ?? frag).stats;
    });
    hls.on(Hls.Events.ERROR, (_, { fatal, details, frag, part }) => {
      if (details === Hls.ErrorDetails.FRAG_LOAD_ERROR && (part ?? frag) === this.#loading) this.#loading = null;
      if (!fatal) return;
      this.stop();
      this.#onProblem(`cannot play channel ${channel}: ${details}`);
    });
    hls.loadSource(this.#playlistOf(channel));
    hls.attachMedia(this.#video);
  }

  /** A tier costs its track's rate plus packet headers, so its track is the dearest that fits in it. */
  #level() {
    const rates = this.#hls.levels.map(level => level.bitrate);
    const fitting = rates.filter(rate => rate <= this.#assignment.kbps * 1000);
    return rates.indexOf(fitting.length > 0 ? Math.max(...fitting) : Math.min(...rates));
  }
}
