/** Keeps a cut's code compiled in agents and forwarders, by cutting a made-up site. Start at {@link tv.tiercast.cli.rehearsal.Rehearsals}. */
package tv.tiercast.cli.rehearsal;
