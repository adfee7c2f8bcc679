/** A record in the making: each viewer's {@code Seat} in a {@code Draft}, and the writer that turns it into a record. */
package tv.tiercast.core.plan.draft;
