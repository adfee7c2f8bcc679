package tv.tiercast.agent.viewer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.standby.FormerKeys;
import tv.tiercast.protocol.ticket.SiteKey;

/**
 * The retired ticket keys that members still watch under, and which members those are. A later agent needs them to know
 * those members again. A key may have leaked, so it counts for nobody else, and is dropped with its last holder.
 */
final class RetiredKeys {
    private static final int MOST_KEPT = 8;

    private final int site;
    private final List<SiteKey> keys = new ArrayList<>(0);
    /** Null while any member may be one. */
    private @Nullable Set<Long> holders;

    private boolean changed;

    RetiredKeys(int site) {
        this.site = site;
    }

    /** Keeps those of the earlier keys that are not among the present ones. */
    void onReplaced(List<SiteKey> earlier, List<SiteKey> present) {
        for (SiteKey key : earlier) {
            if (SiteKey.find(present, key.id()) == null && SiteKey.find(keys, key.id()) == null) {
                keys.add(key);
                holders = null;
                changed = true;
            }
        }
        keys.subList(0, Math.max(0, keys.size() - MOST_KEPT)).clear();
    }

    /** Null unless this viewer may hold a ticket under that key. */
    @Nullable
    SiteKey find(long viewer, int keyId) {
        return mayHoldOne(viewer) ? SiteKey.find(keys, keyId) : null;
    }

    /** As the owner: strikes off those that have left or have renewed under another key. */
    void count(List<Session> sessions) {
        if (keys.isEmpty()) {
            return;
        }
        Set<Long> found = new LinkedHashSet<>();
        Set<Integer> inUse = new HashSet<>();
        for (Session session : sessions) {
            for (SiteKey key : keys) {
                if (session.isMember() && mayWatchUnder(session, key.id())) {
                    found.add(session.viewer);
                    inUse.add(key.id());
                }
            }
        }
        changed |= keys.removeIf(key -> !inUse.contains(key.id())) || !found.equals(holders);
        holders = found;
    }

    /** Whether there is news since the last {@link #writeKeys}. */
    boolean changed() {
        return changed;
    }

    void read(ByteString note) throws InvalidProtocolBufferException {
        keys.clear();
        add(note);
    }

    /** Either this note or what is known here may be the older, so both count until the holders are next counted. */
    void add(ByteString note) throws InvalidProtocolBufferException {
        FormerKeys noted = FormerKeys.parseFrom(note);
        if (keys.isEmpty()) {
            holders = new LinkedHashSet<>();
        }
        for (TicketKey key : noted.getFormerKeysList()) {
            if (SiteKey.find(keys, key.getId()) == null) {
                keys.add(new SiteKey(site, key));
            }
        }
        if (holders != null && noted.getAllListed()) {
            holders.addAll(noted.getHoldersList());
        } else if (noted.getFormerKeysCount() > 0) {
            holders = null;
        }
        changed = true;
    }

    ByteString writeKeys() {
        changed = false;
        return FormerKeys.newBuilder()
                .addAllFormerKeys(keys.stream().map(SiteKey::toMessage).toList())
                .build()
                .toByteString();
    }

    /** Nothing, unless there is room for them all. */
    ByteString writeHolders(int mostBytes) {
        if (keys.isEmpty() || holders == null) {
            return ByteString.EMPTY;
        }
        ByteString list = FormerKeys.newBuilder()
                .addAllHolders(holders)
                .setAllListed(true)
                .build()
                .toByteString();
        return list.size() <= mostBytes ? list : ByteString.EMPTY;
    }

    private boolean mayWatchUnder(Session member, int keyId) {
        Credential shown = member.newestTicket != null ? member.newestTicket : member.provenTicket();
        return keyId == member.ticketKeyId
                || (shown == null
                        ? !member.hasRecordedTicket() && mayHoldOne(member.viewer)
                        : keyId == shown.keyId() && member.honours(shown));
    }

    private boolean mayHoldOne(long viewer) {
        return holders == null || holders.contains(viewer);
    }
}
