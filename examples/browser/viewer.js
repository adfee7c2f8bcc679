"use strict";
/* exported TiercastViewer */

/**
 * One viewer over a WebSocket; see docs/players.md. It reconnects by itself, follows redirects, keeps a socket
 * to each standby agent to hear of a takeover, and repeats an open request under the same id.
 * `player` has measure(), onAssignment(a), onAnswer(a), onProblem(text) and perhaps onContact(state), where the state
 * is "connected", "lost" (the last assignment may be out of date) or "closed" (for good).
 */
class TiercastViewer {
  #url; #ticket; #player; #socket; #clock; #request; #timer;
  #standbys = new Map(); // each one's socket, by host
  #heldNumber = 0;
  #ticks = 0;
  #unwelcomedS = 0;
  #wallAheadMs = Date.now() - performance.now();

  /** `standby` is optional, and matters only if `agent` has already failed. Throws if `agent` is no address. */
  constructor(agent, ticket, player, standby) {
    const base = agent.includes("://") ? agent.replace(/^http/, "ws") : `ws://${agent}`;
    this.#url = new URL(`${base.replace(/\/$/, "")}/v1/socket`);
    this.#ticket = ticket;
    this.#player = player;
    this.#connect();
    this.#standByAt(standby ? [standby] : []);
    this.#timer = setInterval(() => this.#everySecond(), 1000);
  }

  tune(channel, device) {
    this.#ask({ type: "tune", channel, device });
  }

  leave() {
    this.#ask({ type: "leave" });
  }

  close() {
    clearInterval(this.#timer);
    this.#drop(this.#socket);
    this.#standbys.forEach(socket => this.#drop(socket));
    this.#player.onContact?.("closed");
  }

  #connect() {
    this.#drop(this.#socket);
    this.#clock = null;
    this.#unwelcomedS = 0;
    this.#socket = new WebSocket(this.#url);
    this.#socket.onopen = () => this.#hello();
    this.#socket.onerror = () => this.#player.onProblem(`cannot reach ${this.#url.host}`);
    this.#socket.onclose = () => this.#player.onContact?.("lost");
    this.#socket.onmessage = event => this.#receive(JSON.parse(event.data));
  }

  #drop(socket) {
    if (socket) socket.onopen = socket.onerror = socket.onclose = socket.onmessage = null;
    socket?.close();
  }

  #checkIn(host) {
    const checkIn = JSON.stringify({ type: "check_in", ticket: this.#ticket });
    const known = this.#standbys.get(host);
    if (known?.readyState === WebSocket.OPEN) {
      known.send(checkIn);
    } else if (known?.readyState !== WebSocket.CONNECTING) {
      const socket = new WebSocket(`${this.#url.protocol}//${host}/v1/socket`);
      this.#standbys.set(host, socket);
      socket.onopen = () => socket.send(checkIn);
      socket.onmessage = event => {
        const message = JSON.parse(event.data);
        if (message.type === "standby") socket.send(checkIn);
        else if (message.type !== "error") this.#receive(message);
      };
    }
  }

  #standByAt(hosts) {
    this.#standbys.forEach(socket => this.#drop(socket));
    this.#standbys = new Map(hosts.filter(host => host !== this.#url.host).slice(0, 4).map(host => [host, null]));
    this.#standbys.forEach((_, host) => this.#checkIn(host));
  }

  /** performance.now() may stand still while the device sleeps, so nothing is dated until the next welcome. */
  #noticeSleep() {
    const aheadMs = Date.now() - performance.now();
    if (aheadMs - this.#wallAheadMs > 200 && this.#clock) {
      this.#clock = null;
      this.#hello();
    }
    this.#wallAheadMs = aheadMs;
  }

  #everySecond() {
    this.#noticeSleep();
    this.#ticks++;
    this.#standbys.forEach((socket, host) => {
      if (this.#ticks % 20 === 0 || socket.readyState !== WebSocket.OPEN) this.#checkIn(host);
    });
    if (this.#socket.readyState === WebSocket.CLOSED) {
      this.#connect();
    } else if (this.#clock) {
      this.#send({ type: "report", ...this.#measurement() });
      this.#sendRequest();
      if (this.#ticks % 120 === 0) this.#hello(); // clocks drift
    } else if (++this.#unwelcomedS >= 5) {
      this.#player.onProblem(`no answer from ${this.#url.host}`);
      this.#player.onContact?.("lost");
      this.#connect();
    }
  }

  #receive(message) {
    if (message.type === "welcome") {
      this.#clock = { id: message.clock, offsetMs: message.now_ms - performance.now() };
      this.#unwelcomedS = 0;
      this.#player.onContact?.("connected");
      this.#sendRequest();
    } else if (message.type === "assignment" && message.number > this.#heldNumber) {
      this.#heldNumber = message.number;
      this.#player.onAssignment(message);
    } else if (message.type === "answer" && message.id === this.#request?.id) {
      if (message.reason === "agent_changed") {
        this.#ask({ ...this.#request, id: undefined });
      } else if (message.outcome !== "pending") {
        this.#request = null;
        this.#player.onAnswer(message);
      }
    } else if (message.type === "standby") {
      this.#standByAt([message.agent, ...message.others ?? []]);
    } else if (message.type === "redirect") {
      const left = this.#url.host; // it may come back as a standby
      this.#url.host = message.agent;
      this.#standByAt([...this.#standbys.keys(), left]);
      this.#connect();
    } else if (message.type === "error") {
      if (message.status === 400) this.#request = null;
      if (message.status === 401 || message.status === 404) this.close();
      if (message.status === 409) this.#hello();
      this.#player.onProblem(message.error);
    }
  }

  #ask(request) {
    this.#noticeSleep();
    this.#request = request;
    this.#sendRequest();
  }

  #sendRequest() {
    if (this.#request && this.#clock) {
      this.#request.id ??= `${this.#clock.id}-${Math.floor(this.#siteMs() * 1000)}`;
      this.#send(this.#request.type === "tune" ? { ...this.#request, ...this.#measurement() } : this.#request);
    }
  }

  #hello() {
    this.#send({ type: "hello", ticket: this.#ticket });
  }

  #measurement() {
    return { ...this.#player.measure(), clock: this.#clock.id, measured_ms: Math.floor(this.#siteMs()) };
  }

  #siteMs() {
    return performance.now() + this.#clock.offsetMs;
  }

  #send(message) {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }
}
