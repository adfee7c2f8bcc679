/** Plays Tiercast and the baselines on one audience, in simulated time. Start at {@code Comparison}. */
package tv.tiercast.lab.compare;
