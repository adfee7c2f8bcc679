/** The scenario file of docs/internals/scenarios.md. */
package tv.tiercast.lab.scenario;
