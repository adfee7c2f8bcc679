/**
 * Installs committed records in the forwarder, once they are known to be fresh and to fit the link. Start at
 * {@code InstallGate}.
 */
package tv.tiercast.agent.gate;
