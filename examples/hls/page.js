"use strict";
/* global AssignedHls, TiercastViewer */

const field = id => document.getElementById(id);
const complain = text => (field("problem").textContent = text);
const playlistOf = channel => field("playlist").value.trim().replace("{channel}", channel);
const picture = new AssignedHls(field("video"), playlistOf, complain);
let viewer = null;

function show(assignment) {
  picture.follow(assignment);
  const words = { watching: `Channel ${assignment.channel} at ${assignment.kbps} kbit/s`, parked: "Back shortly" };
  field("status").textContent = words[assignment.state] ?? "Not watching";
}

field("form").onsubmit = event => {
  event.preventDefault();
  complain("");
  viewer?.close();
  try {
    viewer = new TiercastViewer(field("agent").value.trim(), field("ticket").value.trim(), {
      measure: () => picture.measure(),
      onAssignment: show,
      onAnswer: answer => complain(answer.outcome === "refused" ? `refused: ${answer.reason}` : ""),
      onProblem: complain,
      onContact: state => state === "closed" && show({ state: "ended" }),
    });
    viewer.tune(Number(field("channel").value), "tv");
  } catch (error) {
    complain(error.message);
  }
};
