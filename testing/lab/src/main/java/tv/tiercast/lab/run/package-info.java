/** A scenario on real processes, from the keys to the verdict. Start at {@code Run}. */
package tv.tiercast.lab.run;
