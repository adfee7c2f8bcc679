/** How a site's machine gets and renews its own certificates. Start at {@link tv.tiercast.api.enrol.MachineKeys}. */
package tv.tiercast.api.enrol;
