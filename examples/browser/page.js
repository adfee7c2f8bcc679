"use strict";

const field = id => document.getElementById(id);
let viewer = null;
let connectedAs = "";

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
    field("screen").textContent = describe(assignment);
    log(`${describe(assignment)} (${assignment.reason})`);
  },
  onAnswer: answer => log(answer.reason ? `${answer.outcome}: ${answer.reason}` : answer.outcome),
  onProblem: log,
};

field("form").onsubmit = event => {
  event.preventDefault();
  const [agent, ticket] = [field("agent").value.trim(), field("ticket").value.trim()];
  if (connectedAs !== `${agent} ${ticket}`) {
    viewer?.close();
    viewer = new TiercastViewer(agent, ticket, player);
    connectedAs = `${agent} ${ticket}`;
  }
  viewer.tune(Number(field("channel").value), field("device").value);
};
field("leave").onclick = () => viewer?.leave();
