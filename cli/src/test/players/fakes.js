/* global TiercastViewer */

// Stand-ins for the network and the clock, under the examples' classes.

const sockets = (window.sockets = []);
const timeouts = [];
let everySecond;

window.WebSocket = class {
  static CONNECTING = 0;
  static OPEN = 1;
  static CLOSED = 3;
  readyState = 0;
  sent = [];

  constructor(url) {
    this.host = new URL(url).host;
    sockets.push(this);
  }

  send(text) {
    this.sent.push(JSON.parse(text));
  }

  close() {
    this.readyState = 3;
  }

  hear(message) {
    if (this.readyState === 0) {
      this.readyState = 1;
      this.onopen();
    }
    this.onmessage({ data: JSON.stringify(message) });
    timeouts.splice(0).forEach(task => task());
  }
};

window.openHosts = () => sockets.filter(socket => socket.readyState !== 3).map(socket => socket.host).sort();
window.socketTo = host => sockets.findLast(socket => socket.host === host);
window.tick = seconds => Array.from({ length: seconds }, () => everySecond());

/** Viewer 42 of site 7, which agent "a" has welcomed under epoch 2, with "b" as its standby. */
window.welcomed = () => {
  window.setInterval = task => (everySecond = task);
  window.setTimeout = task => timeouts.push(task);
  performance.now = Date.now = () => 1000;
  const viewer = new TiercastViewer("wss://a:443", "tc1.CCoQBxgDKAE.first", { measure() {}, onAssignment() {}, onProblem() {} });
  sockets[0].hear({ type: "welcome", clock: "c1", now_ms: 5, epoch: 2 });
  sockets[0].hear({ type: "standby", agent: "B:443" });
  return viewer;
};
