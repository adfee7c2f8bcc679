/** One command for the machine of a site. Start at {@link tv.tiercast.cli.up.UpCommand}. */
package tv.tiercast.cli.up;
