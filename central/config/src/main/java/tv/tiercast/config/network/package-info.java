/** The operator's network file, with its tables and manifests. Start at {@code NetworkFile}. */
package tv.tiercast.config.network;
