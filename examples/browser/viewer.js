"use strict";
/* exported TiercastViewer */

/**
 * One viewer over a WebSocket; see docs/players.md. It reconnects by itself, follows redirects, keeps a socket
 * to each standby agent to hear of a takeover, and repeats an open request under the same id.
 * `player` has measure(), onAssignment(a), onAnswer(a), onProblem(text) and perhaps onContact(state), where the state
 * is "connected", "lost" (the last assignment may be out of date) or "closed" (until renew() is called).
 */
class TiercastViewer {
  #url; #ticket; #player; #socket; #clock; #request; #timer; #moving;
  #standbys = new Map(); // each one's socket, by host
  #heldNumber = 0;
  #epoch = 0; // the last that it followed, or was welcomed under
  #atStandIn = false;
  #movedMs = -Infinity;
  #lastId = { clock: null, us: 0 };
  #ticks = 0;
  #unwelcomedS = 0;
  #wallAheadMs = Date.now() - performance.now();

  /** `standby` is optional, and matters only if `agent` has already failed. Throws if `agent` is no address. */
  constructor(agent, ticket, player, standby) {
    const base = agent.includes("://") ? agent.replace(/^http/, "ws") : `ws://${agent}`;
    this.#url = new URL(`${base.replace(/\/$/, "")}/v1/socket`);
    this.#ticket = ticket;
    this.#player = player;
    this.#open(standby ? [standby] : []);
  }

  /**
   * Goes on under this ticket with the agents that it knows, even if it has closed over its last. Returns false,
   * and does nothing, if the ticket is not for the same viewer and site.
   */
  renew(ticket) {
    const holder = TiercastViewer.#holderOf(ticket);
    if (!holder || holder !== TiercastViewer.#holderOf(this.#ticket)) return false;
    const isNew = ticket !== this.#ticket;
    this.#ticket = ticket;
    if (this.#timer === null) {
      [this.#heldNumber, this.#request] = [0, null]; // the player has forgotten them
      this.#open([...this.#standbys.keys()]);
    } else if (isNew) {
      this.#hello();
      this.#standByAt([...this.#standbys.keys()]);
    }
    return true;
  }

  tune(channel, device) {
    this.#ask({ type: "tune", channel, device });
  }

  leave() {
    this.#ask({ type: "leave" });
  }

  close() {
    clearInterval(this.#timer);
    this.#timer = null;
    clearTimeout(this.#moving);
    this.#drop(this.#socket);
    this.#standbys.forEach(socket => this.#drop(socket));
    this.#player.onContact?.("closed");
  }

  /** A ticket's claims begin with two numbers of Protocol Buffers: the viewer's, and the site's unless that is 0. */
  static #holderOf(ticket) {
    try {
      const bytes = Array.from(atob(ticket.split(".")[1].replace(/-/g, "+").replace(/_/g, "/")), char => char.charCodeAt(0));
      const endOfField = at => bytes.findIndex((byte, index) => index > at && byte < 128) + 1;
      const viewerEnd = endOfField(0);
      return bytes.slice(0, bytes[viewerEnd] === 16 ? endOfField(viewerEnd) : viewerEnd).join();
    } catch {
      return "";
    }
  }

  #open(standbys) {
    this.#connect();
    this.#standByAt(standbys);
    this.#timer = setInterval(() => this.#everySecond(), 1000);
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
    const known = this.#standbys.get(host);
    if (known?.readyState === WebSocket.OPEN) {
      this.#sendCheckIn(known);
    } else if (known?.readyState !== WebSocket.CONNECTING) {
      const socket = new WebSocket(`${this.#url.protocol}//${host}/v1/socket`);
      this.#standbys.set(host, socket);
      socket.onopen = () => this.#sendCheckIn(socket);
      socket.onmessage = event => {
        const message = JSON.parse(event.data);
        if (message.type === "standby") this.#sendCheckIn(socket);
        else if (message.type === "redirect") this.#hearOfOwner(message, host, socket.statedEpoch);
        else if (message.type === "assignment") this.#receive(message);
      };
    }
  }

  /** A standby names any owner after this epoch. The agent that the page was given has 5 s to answer first. */
  #sendCheckIn(socket) {
    socket.statedEpoch = this.#epoch > 0 || this.#ticks >= 5 ? this.#epoch : undefined;
    socket.send(JSON.stringify({ type: "check_in", ticket: this.#ticket, epoch: socket.statedEpoch }));
  }

  /** An agent that has been replaced may not know it, and go on calling viewers to itself. */
  #hearOfOwner(redirect, host, statedEpoch = this.#epoch) {
    const { epoch = Infinity, stands_in: standsIn } = redirect;
    if (standsIn || epoch > this.#epoch || (epoch === this.#epoch && this.#atStandIn)) {
      this.#follow(redirect);
    } else if (epoch === this.#epoch && epoch === statedEpoch) {
      this.#standbys.delete(host); // it is another name of our own agent
    }
  }

  /** Agents that disagree for a moment must not have it rush to and fro. */
  #follow(redirect) {
    const left = this.#url.host; // it may come back as a standby
    this.#url.host = redirect.agent;
    this.#epoch = redirect.epoch ?? this.#epoch;
    this.#atStandIn = redirect.stands_in ?? false;
    this.#drop(this.#socket);
    this.#clock = null;
    this.#standbys.forEach(socket => this.#drop(socket));
    clearTimeout(this.#moving);
    const hosts = [...this.#standbys.keys(), left];
    this.#moving = setTimeout(() => {
      this.#movedMs = performance.now();
      this.#connect();
      this.#standByAt(hosts);
    }, this.#movedMs + 250 - performance.now());
  }

  #standByAt(addresses) {
    // A URL leaves out a default port, and has no capitals.
    const hosts = addresses.map(address => new URL(`${this.#url.protocol}//${address}`).host);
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
    } else if (++this.#unwelcomedS >= (this.#clock ? 8 : 5)) {
      this.#player.onProblem(`no answer from ${this.#url.host}`);
      this.#player.onContact?.("lost");
      this.#connect();
      this.#standByAt([...this.#standbys.keys()]);
    } else if (this.#clock) {
      // Clocks drift, and a socket stays open for many minutes after this device has changed its address.
      if (this.#unwelcomedS === 3) this.#hello();
      this.#send({ type: "report", ...this.#measurement() });
      this.#sendRequest();
    }
  }

  #receive(message) {
    if (message.type === "welcome") {
      const wasInTouch = this.#clock;
      this.#clock = { id: message.clock, offsetMs: message.now_ms - performance.now() };
      this.#unwelcomedS = 0;
      if (message.epoch) [this.#epoch, this.#atStandIn] = [message.epoch, false];
      if (!wasInTouch) this.#player.onContact?.("connected");
      this.#sendRequest();
    } else if (message.type === "assignment" && message.number > this.#heldNumber) {
      this.#heldNumber = message.number;
      this.#player.onAssignment(message);
    } else if (message.type === "answer" && message.id === this.#request?.id) {
      if (message.reason === "agent_changed") {
        this.#ask({ ...this.#request, id: undefined });
      } else if (message.outcome !== "pending" || message.reason === "too_old") {
        this.#request = null;
        this.#player.onAnswer(message);
      }
    } else if (message.type === "standby") {
      this.#standByAt([message.agent, ...message.others ?? []]);
    } else if (message.type === "redirect") {
      this.#follow(message);
    } else if (message.type === "error") {
      if (message.status === 400 && [undefined, this.#request?.type].includes(message.about)) this.#request = null;
      if (message.status === 404) this.#ticket = ""; // it has lost the site, so no renewal may go on from here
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
      this.#request.id ??= this.#newId();
      this.#send(this.#request.type === "tune" ? { ...this.#request, ...this.#measurement() } : this.#request);
    }
  }

  /** Each must be higher than the last, though a browser's clock moves in steps. */
  #newId() {
    const leastUs = this.#lastId.clock === this.#clock.id ? this.#lastId.us + 1 : 1;
    this.#lastId = { clock: this.#clock.id, us: Math.max(leastUs, Math.floor(this.#siteMs() * 1000)) };
    return `${this.#lastId.clock}-${this.#lastId.us}`;
  }

  #hello() {
    this.#send({ type: "hello", ticket: this.#ticket, after: this.#heldNumber });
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
