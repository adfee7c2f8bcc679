// What a page keeps for when Back or Forward returns to it. It lasts until the console is loaded again.

const visits = new Map();

/** The notes of the present entry in the browser's history. */
export function visit() {
  if (!history.state?.visit) {
    history.replaceState({visit: `${performance.timeOrigin} ${visits.size}`}, '');
  }
  if (!visits.has(history.state.visit)) {
    visits.set(history.state.visit, {});
  }
  return visits.get(history.state.visit);
}
