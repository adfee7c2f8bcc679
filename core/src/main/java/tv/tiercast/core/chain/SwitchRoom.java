package tv.tiercast.core.chain;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Groups;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;

/**
 * What an owner has learnt from the installs that its switch has lately refused. A driver does not say what it lacks, so each
 * refusal rules more out: the groups that the install opened, or else its viewers, and the second time any further group.
 */
final class SwitchRoom {
    private static final long REMEMBERED_MS = 10_000;

    private record Group(int channel, int kbps) {
        static Group of(Change change) {
            return new Group(change.getChannel(), change.getKbps());
        }
    }

    // With the site time until which each is ruled out.
    private final Map<Group, Long> groups = new HashMap<>();
    private final Map<Long, Long> viewers = new HashMap<>();
    private int mostGroups = Integer.MAX_VALUE;

    void onRefused(List<SiteRecord> records, Ledger table, long nowMs) {
        List<Change> suspects = records.stream()
                .flatMap(record -> record.getChangesList().stream())
                .filter(change -> change.getKbps() > 0)
                .toList();
        List<Change> openers =
                suspects.stream().filter(change -> opens(change, table)).toList();
        if (openers.isEmpty()) {
            suspects.forEach(change -> viewers.put(change.getViewer(), nowMs + REMEMBERED_MS));
        } else if (isShort(nowMs) && !groups.isEmpty()) {
            mostGroups = table.groups().carried();
        }
        openers.forEach(change -> groups.put(Group.of(change), nowMs + REMEMBERED_MS));
    }

    /** Whether anything is still ruled out. */
    boolean isShort(long nowMs) {
        groups.values().removeIf(untilMs -> untilMs <= nowMs);
        viewers.values().removeIf(untilMs -> untilMs <= nowMs);
        mostGroups = groups.isEmpty() ? Integer.MAX_VALUE : mostGroups;
        return !groups.isEmpty() || !viewers.isEmpty();
    }

    boolean rulesOut(SiteRecord.Builder record, Ledger before) {
        List<Change> changes = record.getChangesList();
        if (!InstallValidator.isDispensable(record)) {
            return false;
        }
        return changes.stream().anyMatch(change -> isBarred(change) || groups.containsKey(Group.of(change)))
                || (changes.stream().anyMatch(change -> opens(change, before))
                        && before.amendedBy(changes).groups().carried() > mostGroups);
    }

    /**
     * The same record within the groups that are open already. It so needs no uplink, and lowers nobody to make room. A request
     * that finds no such group is refused.
     *
     * @param planned if it has a new budget or catalog, it must have been planned without requests or measurements
     */
    SiteRecord.Builder confine(SiteRecord.Builder planned, Ledger before, Lineup catalog) {
        List<Change> changes = planned.getChangesList();
        SiteRecord.Builder record =
                planned.clone().clearChanges().clearLapsedClaims().clearNewClaims();
        if (planned.hasBudget() || planned.getConfigVersion() != 0) {
            // All is forced but the resumptions.
            return record.addAllChanges(changes.stream()
                    .filter(change -> heldKbps(change, before) > 0)
                    .toList());
        }
        Lineup lineup = catalog.under(before.budget());
        // A screen that cannot give way leaves no room on its line for what the others were to gain.
        boolean crowded = changes.stream()
                .anyMatch(change -> change.getReason() == Reason.SHARED_PORT && seated(change, before, lineup) == null);
        for (Change change : changes) {
            boolean asked = change.getReason() == Reason.REQUESTED;
            boolean gains = asked || change.getKbps() > heldKbps(change, before);
            Change seated = crowded && gains ? null : seated(change, before, lineup);
            if (change.getGone() || (asked && keepsPlace(change, before))) {
                record.addChanges(change);
            } else if (seated == null && asked) {
                record.addRefusalsBuilder()
                        .setViewer(change.getViewer())
                        .setRequestKey(change.getRequestKey())
                        .setChannel(change.getChannel())
                        .setReason(Reason.SITE_FULL);
            } else if (seated != null
                    && (asked || (InstallValidator.isDispensable(seated) && !keepsPlace(seated, before)))) {
                record.addChanges(seated);
            }
        }
        return record;
    }

    /** The change, for the best open group that is no higher and that the viewer can play; null if there is none. */
    private @Nullable Change seated(Change change, Ledger before, Lineup lineup) {
        Ladder ladder = lineup.ladder(change.getChannel());
        if (ladder == null || isBarred(change)) {
            return null;
        }
        String device =
                change.getDevice().isEmpty() ? before.device(before.slotOf(change.getViewer())) : change.getDevice();
        int options = ladder.playable(lineup.device(device)) & ladder.upTo(change.getKbps());
        Groups open = before.groups();
        Change best = null;
        for (int group = open.first(change.getChannel()); group != Ledger.NONE; group = open.next(group)) {
            if ((ladder.bitOf(open.kbps(group)) & options) != 0) {
                best = change.toBuilder()
                        .setKbps(open.kbps(group))
                        .setAddress(open.address(group))
                        .setSource(open.source(group))
                        .build();
            }
        }
        return best;
    }

    private boolean isBarred(Change change) {
        return change.getKbps() > 0 && viewers.containsKey(change.getViewer());
    }

    private static boolean opens(Change change, Ledger before) {
        return change.getKbps() > 0 && before.groups().find(change.getChannel(), change.getKbps()) == Ledger.NONE;
    }

    private static boolean keepsPlace(Change change, Ledger before) {
        int slot = before.slotOf(change.getViewer());
        return slot != Ledger.NONE
                && before.channel(slot) == change.getChannel()
                && before.kbps(slot) == change.getKbps();
    }

    private static int heldKbps(Change change, Ledger before) {
        int slot = before.slotOf(change.getViewer());
        return slot == Ledger.NONE ? 0 : before.kbps(slot);
    }
}
