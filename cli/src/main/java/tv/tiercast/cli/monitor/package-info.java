/** The link monitor, which tells a site's forwarder what the uplink can carry. Start at {@code MonitorCommand}. */
package tv.tiercast.cli.monitor;
