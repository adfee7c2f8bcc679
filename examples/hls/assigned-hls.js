"use strict";
/* global Hls */
/* exported AssignedHls */

/** Plays the tier that the viewer is assigned, in place of the one that hls.js would choose, and measures the link. */
class AssignedHls {
  #video; #playlistOf; #onProblem; #hls; #assignment; #lastSegment;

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

  /** The rate of a segment that has just come. The running estimate of hls.js begins as a guess, and never gets old. */
  measure() {
    const { loaded, loading } = this.#lastSegment ?? {};
    if (!loading || performance.now() - loading.end > 1000) return {};
    return { bandwidth_kbps: Math.round((loaded * 8) / Math.max(1, loading.end - loading.start)) };
  }

  /** Plays the present assignment again, if an error has stopped it. */
  retry() {
    if (!this.#hls && this.#assignment) this.follow(this.#assignment);
  }

  stop() {
    this.#hls?.destroy();
    this.#hls = null;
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
    hls.on(Hls.Events.FRAG_LOADED, (_, { frag, part }) => {
      // A low-latency segment comes in parts as they are made, so only a part's rate is the link's.
      if (frag.type === "main" && frag.sn !== "initSegment") this.#lastSegment = (part ?? frag).stats;
    });
    hls.on(Hls.Events.ERROR, (_, { fatal, details }) => {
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
