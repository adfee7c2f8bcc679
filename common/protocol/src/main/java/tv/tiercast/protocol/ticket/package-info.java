/** Viewers' tickets, and the keys from which they are made. */
package tv.tiercast.protocol.ticket;
