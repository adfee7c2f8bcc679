package tv.tiercast.forwarder;

import tv.tiercast.forwarder.plane.DataPlane;
import tv.tiercast.protocol.forwarder.SavedSkews;
import tv.tiercast.runtime.Disk;
import tv.tiercast.runtime.Platform;

/** Keeps what the sites have learnt of their tiers' timing through a restart. Any thread may call it. */
final class SkewKeeper {
    private final SitesFile<SavedSkews> file;

    SkewKeeper(Platform platform, Disk disk) {
        file = new SitesFile<>(platform, disk, "skews", SavedSkews.parser(), SavedSkews::getSite);
    }

    DataPlane.Factory serve(DataPlane.Factory planes) {
        return (site, loop, clockUs) -> {
            DataPlane plane = planes.open(site, loop, clockUs);
            plane.keepSkews(
                    file.of(site).orElse(SavedSkews.getDefaultInstance()),
                    learnt -> file.save(learnt.toBuilder().setSite(site).build()));
            return plane;
        };
    }
}
