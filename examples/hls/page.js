"use strict";
/* global AssignedHls, TiercastViewer */

const field = id => document.getElementById(id);
const complain = text => (field("problem").textContent = text);
const playlistOf = channel => field("playlist").value.trim().replace("{channel}", channel);
const picture = new AssignedHls(field("video"), playlistOf, complain);
let viewer = null;
let connectedTo = "";

function show(assignment) {
  picture.follow(assignment);
  const words = { watching: `Channel ${assignment.channel} at ${assignment.kbps} kbit/s`, parked: "Back shortly" };
  field("status").textContent = words[assignment.state] ?? "Not watching";
}

const player = {
  measure: () => picture.measure(),
  onAssignment: show,
  onAnswer: answer => complain(answer.outcome === "refused" ? `refused: ${answer.reason}` : ""),
  onProblem: complain,
  onContact(state) {
    if (state === "closed") show({ state: "ended" });
  },
};

field("form").onsubmit = event => {
  event.preventDefault();
  complain("");
  const [agent, ticket] = [field("agent").value.trim(), field("ticket").value.trim()];
  try {
    // Only the viewer knows where the site has gone since the form was filled in, so it is kept.
    if (agent !== connectedTo || !viewer?.renew(ticket)) {
      viewer?.close();
      viewer = new TiercastViewer(agent, ticket, player);
      connectedTo = agent;
    }
    picture.retry();
    viewer.tune(Number(field("channel").value), "tv");
  } catch (error) {
    complain(error.message);
  }
};
