/** Works out the figures of docs/internals/summary.md from a history. Start at {@code Summary}. */
package tv.tiercast.lab.summary;
