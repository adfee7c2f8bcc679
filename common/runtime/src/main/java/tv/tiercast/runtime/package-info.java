/** The interfaces through which a node reaches the world. Start at {@code Platform}. */
package tv.tiercast.runtime;
