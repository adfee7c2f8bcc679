/**
 * The planner of docs/planner.md. Start at {@code SitePlanner}, which plans a live site; {@code Offline} plans an
 * audience alone.
 * docs/internals/planner.md gives the steps in the order that the code runs them.
 */
package tv.tiercast.core.plan;
