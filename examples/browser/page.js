"use strict";
/* global TiercastViewer */

const field = id => document.getElementById(id);
let viewer = null;
let connectedTo = "";
let picture = "";

function log(text) {
  const line = document.createElement("li");
  line.textContent = `${new Date().toLocaleTimeString()}  ${text}`;
  field("log").prepend(line);
  field("log").children[30]?.remove();
}

function describe(assignment) {
  switch (assignment.state) {
    case "watching": return `Channel ${assignment.channel} at ${assignment.kbps} kbit/s, from ${[assignment.source, assignment.group].filter(Boolean).join("@")}`;
    case "parked": return `Channel ${assignment.channel} is back shortly`;
    default: return "Not watching";
  }
}

// A real player would measure its link here, and switch streams on an assignment.
const player = {
  measure: () => (field("bandwidth").value === "" ? {} : { bandwidth_kbps: Number(field("bandwidth").value) }),
  onAssignment(assignment) {
    field("screen").textContent = picture = describe(assignment);
    log(`${picture} (${assignment.reason})`);
  },
  onAnswer: answer => log(answer.reason ? `${answer.outcome}: ${answer.reason}` : answer.outcome),
  onProblem: log,
  onContact(state) {
    if (state === "closed") picture = "";
    field("screen").textContent = state === "lost" ? "Out of touch with the agent" : picture || "Not watching";
  },
};

field("form").onsubmit = event => {
  event.preventDefault();
  const [agent, ticket] = [field("agent").value.trim(), field("ticket").value.trim()];
  // Only the viewer knows where the site has gone since the form was filled in, so it is kept.
  if (agent !== connectedTo || !viewer?.renew(ticket)) {
    viewer?.close();
    try {
      viewer = new TiercastViewer(agent, ticket, player);
    } catch (error) {
      log(`cannot use the address ${agent}: ${error.message}`);
      return;
    }
    connectedTo = agent;
  }
  viewer.tune(Number(field("channel").value), field("device").value);
};
field("leave").onclick = () => viewer?.leave();
