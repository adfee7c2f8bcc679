/** The scenario file of docs/scenarios.md. */
package tv.tiercast.lab.scenario;
