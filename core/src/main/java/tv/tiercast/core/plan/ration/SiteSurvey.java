package tv.tiercast.core.plan.ration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Ledger;

/**
 * The surveys of a site's channels, by rising number. A site keeps them from record to record while its budget binds, so
 * that a request there looks at two channels' viewers and not at the site's.
 */
public final class SiteSurvey {
    /** Channels whose viewers have changed since they were surveyed. */
    final IntSet outdated = new IntLinkedOpenHashSet(0);

    final List<ChannelSurvey> channels = new ArrayList<>();
    private final IntArrayList numbers = new IntArrayList();

    public void noteChange(Ledger ledger, long viewer) {
        int slot = ledger.slotOf(viewer);
        if (slot != Ledger.NONE) {
            outdated.add(ledger.channel(slot));
        }
    }

    /** The least uplink that gives up nothing in the levels through this one. */
    long keptKbps(int level) {
        long kbps = 0;
        for (int c = 0; c < channels.size(); c++) {
            kbps += channels.get(c).keptKbps(level);
        }
        return kbps;
    }

    /** Whether every channel's groups give all that its viewers are entitled to. */
    boolean isServed() {
        for (int c = 0; c < channels.size(); c++) {
            if (!channels.get(c).served) {
                return false;
            }
        }
        return true;
    }

    @Nullable
    ChannelSurvey get(int channel) {
        int index = indexOf(channel);
        return index < 0 ? null : channels.get(index);
    }

    /** Replaces a channel's survey; null when nobody watches it. */
    void put(int channel, @Nullable ChannelSurvey survey) {
        int index = indexOf(channel);
        if (survey == null) {
            if (index >= 0) {
                numbers.removeInt(index);
                channels.remove(index);
            }
        } else if (index >= 0) {
            channels.set(index, survey);
        } else {
            numbers.add(-index - 1, channel);
            channels.add(-index - 1, survey);
        }
    }

    private int indexOf(int channel) {
        return Arrays.binarySearch(numbers.elements(), 0, numbers.size(), channel);
    }
}
