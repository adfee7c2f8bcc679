/**
 * Real video over real multicast, for a scenario with {@code data_plane: linux}. {@code VideoNetwork} is what the runner
 * builds, {@code VideoShare} plays on it, and {@code PictureReport} judges what the screens saw.
 */
package tv.tiercast.lab.video;
