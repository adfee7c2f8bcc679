package tv.tiercast.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;

/** Reads what a site keeps of its cluster's settings. Only a controller can tell whether that is genuine. */
public final class KeptSettings {
    /** Why a site and a cluster with different foundings refuse each other. */
    public static final String OF_ANOTHER_CLUSTER = "the site belongs to another cluster, and keeps its assignments. To"
            + " go on with that cluster, run 'tiercast restore' on the controllers, with or without a backup. To give up"
            + " the site's viewers and settings, stop its agents and its forwarder, and empty the forwarder's folder";

    private KeptSettings() {}

    /** Null if there are none that can be read. */
    public static @Nullable SiteSettings in(SiteKeys kept) {
        try {
            return kept.hasSealed() ? SiteSettings.parseFrom(kept.getSealed().getSettings()) : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }
}
