/** A trial that changes nothing. It runs inside the forwarder, and lives here since it speaks for boxes as a relay does. */
package tv.tiercast.relay.observe;
