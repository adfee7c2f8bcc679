/** The platform in simulated time, on one thread and one seed. Start at {@code World}. */
package tv.tiercast.simulator;
