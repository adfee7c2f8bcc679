/** The tracks of HLS playlists and DASH manifests. Start at {@code Track}. */
package tv.tiercast.config.manifest;
