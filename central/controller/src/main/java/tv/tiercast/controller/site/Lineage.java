package tv.tiercast.controller.site;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import tv.tiercast.controller.wire.SiteImage;
import tv.tiercast.core.ledger.Ledger;

/**
 * The stamps of a ledger's newest records. Versions alone cannot tell whether a site holds this history or one that the
 * controllers have lost. A leader gives all its records for a site one stamp, and no version twice, so two ledgers with
 * the same version and stamp have the same history.
 */
final class Lineage {
    static final long UNKNOWN = 0;

    private static final int MOST_KEPT = 64;

    private final LongArrayList stamps = new LongArrayList(0);
    private final LongArrayList firstVersions = new LongArrayList(0);

    void load(SiteImage image) {
        stamps.addAll(image.getStampsList());
        firstVersions.addAll(image.getStampedFromList());
    }

    void save(SiteImage.Builder image) {
        image.addAllStamps(stamps).addAllStampedFrom(firstVersions);
    }

    /** Takes an adopted ledger's last record. Of what came before it nothing is known, unless it is one of ours. */
    void goOnFrom(long version, long stamp) {
        int kept = stampAt(version) == stamp ? spansThrough(version) : 0;
        stamps.size(kept);
        firstVersions.size(kept);
        add(version, stamp);
    }

    /** Notes the ledger's last record. */
    void add(long version, long stamp) {
        if (stamps.isEmpty() || stamps.getLong(stamps.size() - 1) != stamp) {
            stamps.add(stamp);
            firstVersions.add(version);
        }
        if (stamps.size() > MOST_KEPT) {
            stamps.removeLong(0);
            firstVersions.removeLong(0);
        }
    }

    /** For a version past the ledger's, this is the stamp that its leader would give it. */
    long stampAt(long version) {
        int spans = spansThrough(version);
        return spans == 0 ? UNKNOWN : stamps.getLong(spans - 1);
    }

    /** Whether nothing shows that a site with this record is on another history. It may still be further along this one. */
    boolean agreesWith(long version, long stamp) {
        long own = stampAt(version);
        return own == stamp || own == UNKNOWN || stamp == UNKNOWN;
    }

    /** Whether the site surely is on another history. Past our ledger, a new stamp may be that of the next leader. */
    boolean isLeftBy(long version, long stamp, Ledger ledger) {
        return !agreesWith(version, stamp) && (version <= ledger.version() || stamps.contains(stamp));
    }

    private int spansThrough(long version) {
        int spans = stamps.size();
        while (spans > 0 && firstVersions.getLong(spans - 1) > version) {
            spans--;
        }
        return spans;
    }
}
