/** Plays a scenario's declarations and faults, on real or simulated nodes. Start at {@code Conductor}. */
package tv.tiercast.lab.conduct;
