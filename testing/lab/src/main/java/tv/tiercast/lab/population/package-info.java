/** Draws a scenario's sites, viewers and habits from its seed. Start at {@code Population}. */
package tv.tiercast.lab.population;
