package tv.tiercast.agent.viewer;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.standby.StrandedMembers;
import tv.tiercast.protocol.standby.TicketPriorities;
import tv.tiercast.protocol.ticket.PriorityOverrides;

/** What a later agent could not learn from a silent member: what its ticket gives it, and where it may be stranded. */
final class MemberFacts {
    /** The tags and lengths around an address and its viewers. */
    private static final int GROUP_BYTES = 16;

    /** The fields' tags and lengths. */
    private static final int FRAMING_BYTES = 48;

    private final Map<Long, Priority> ticketPriorities = new TreeMap<>();
    private Map<Long, String> lastAgents = new LinkedHashMap<>(0);
    private String unlistedAt = "";
    private boolean changed;

    /** What an overridden member's ticket gave it, by an earlier release's note. It is kept until the ledger has that. */
    @Nullable
    Priority ticketPriorityOf(long viewer) {
        return ticketPriorities.get(viewer);
    }

    /** Null forgets it. */
    void noteTicketPriority(long viewer, @Nullable Priority priority) {
        changed |= priority
                != (priority == null ? ticketPriorities.remove(viewer) : ticketPriorities.put(viewer, priority));
    }

    /** The earlier agent that this member may still be writing to, if any. */
    @Nullable
    String lastAgentOf(long viewer) {
        return lastAgents.getOrDefault(viewer, unlistedAt.isEmpty() ? null : unlistedAt);
    }

    /** Replaces the last list. */
    void noteStranded(Map<Long, String> stranded) {
        changed |= !stranded.equals(lastAgents) || !unlistedAt.isEmpty();
        lastAgents = stranded;
        unlistedAt = "";
    }

    /** Whether there is news since the last {@link #write}. */
    boolean changed() {
        return changed;
    }

    /** @param overrides those of the keys that it was written beside */
    void read(ByteString found, PriorityOverrides overrides) throws InvalidProtocolBufferException {
        TicketPriorities note = TicketPriorities.parseFrom(found);
        StrandedMembers stranded = StrandedMembers.parseFrom(found);
        changed = true;
        lastAgents = new LinkedHashMap<>();
        for (StrandedMembers.Group group : stranded.getGroupsList()) {
            group.getViewersList().forEach(viewer -> lastAgents.put(viewer, group.getLastAgent()));
        }
        unlistedAt = stranded.getUnlistedAt();
        ticketPriorities.clear();
        PriorityOverrides others = new PriorityOverrides(note.getOthers());
        others.viewers().forEach(viewer -> noteTicketPriority(viewer, others.get(viewer)));
        List<Long> overridden = overrides.viewers();
        for (int row = 0; row < Math.min(overridden.size(), note.getOverridden().size()); row++) {
            Priority own = Priority.forNumber(note.getOverridden().byteAt(row));
            noteTicketPriority(overridden.get(row), own != null && Priorities.isValid(own) ? own : null);
        }
    }

    /** An overridden member takes one byte, so there is room for them all. */
    ByteString write(PriorityOverrides overrides, int mostBytes) {
        changed = false;
        TicketPriorities.Builder note = TicketPriorities.newBuilder();
        Map<Long, Priority> others = new TreeMap<>(ticketPriorities);
        byte[] overridden = new byte[others.isEmpty() ? 0 : overrides.viewers().size()];
        for (int row = 0; row < overridden.length; row++) {
            Priority own = others.remove(overrides.viewers().get(row));
            overridden[row] = (byte) (own == null ? 0 : own.getNumber());
        }
        note.setOverridden(ByteString.copyFrom(overridden));
        String anyAgent = lastAgents.values().stream().findFirst().orElse(unlistedAt);
        int roomBytes = mostBytes - FRAMING_BYTES - overridden.length - bytesOf(anyAgent);
        for (Map.Entry<Long, Priority> other : others.entrySet()) {
            roomBytes -= bytesOf(other.getKey(), other.getValue().getNumber());
            if (roomBytes >= 0) {
                note.getOthersBuilder().addViewer(other.getKey()).addPriority(other.getValue());
            }
        }
        StrandedMembers.Builder stranded = StrandedMembers.newBuilder().setUnlistedAt(unlistedAt);
        Map<String, StrandedMembers.Group.Builder> groups = new HashMap<>();
        for (Map.Entry<Long, String> member : lastAgents.entrySet()) {
            roomBytes -= CodedOutputStream.computeUInt64SizeNoTag(member.getKey())
                    + (groups.containsKey(member.getValue()) ? 0 : bytesOf(member.getValue()));
            if (roomBytes < 0) {
                stranded.setUnlistedAt(anyAgent);
                break;
            }
            groups.computeIfAbsent(
                            member.getValue(),
                            agent -> stranded.addGroupsBuilder().setLastAgent(agent))
                    .addViewers(member.getKey());
        }
        return note.build().toByteString().concat(stranded.build().toByteString());
    }

    private static int bytesOf(String agent) {
        return agent.isEmpty() ? 0 : GROUP_BYTES + CodedOutputStream.computeStringSizeNoTag(agent);
    }

    private static int bytesOf(long viewer, int value) {
        return CodedOutputStream.computeUInt64SizeNoTag(viewer) + CodedOutputStream.computeUInt32SizeNoTag(value);
    }
}
