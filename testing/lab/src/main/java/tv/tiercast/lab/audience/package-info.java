/** Simulated viewers, which use the real client and record the history. Start at {@code ShareNode}. */
package tv.tiercast.lab.audience;
