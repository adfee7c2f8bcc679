/**
 * The planner of docs/planner.md. Start at {@code SitePlanner}, which plans a live site; {@code Offline} plans an
 * audience alone.
 */
package tv.tiercast.core.plan;
