/** Loads controllers alone, by speaking the agents' half of the site protocol. Start at {@code SyntheticRun}. */
package tv.tiercast.lab.synthetic;
