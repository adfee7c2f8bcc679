package tv.tiercast.client.receive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ts.TsPackets;

/**
 * Follows a stream's tables, and says which program to play: the first that is listed and really sent. A stream that
 * was cut from a multiplex often still lists the others. The choice stands for as long as that program is listed.
 */
final class ProgramFinder {
    /** A program that is sent has had a packet in this time. It is shorter than one tier waits for another. */
    private static final long LISTEN_MS = 250;

    /** Maps come at least twice a second. They are waited for only while frames come that no map accounts for. */
    private static final long PATIENCE_MS = 1_000;

    /** A listed picture that has not begun after this long is not being sent, and the sound leads until it is. */
    private static final long PICTURE_MS = 3_000;

    private record Listing(int number, int mapPid) {}

    private final NavigableMap<Integer, List<Listing>> listingsBySection = new TreeMap<>();
    private final Map<Integer, Sections> sectionsByPid = new HashMap<>(Map.of(0, new Sections()));
    private final Map<Listing, TsProgram> programs = new HashMap<>();
    private final BitSet sentPids = new BitSet();
    private final BitSet filledPids = new BitSet();
    private final BitSet framedPids = new BitSet();
    private final BitSet listedPids = new BitSet();
    private List<Listing> listings = List.of();
    private @Nullable Listing chosen;
    private int streamId;
    private long firstHeardMs;
    private long heardMs;
    private long listedMs;

    void onPacket(byte[] data, int at, long nowMs) {
        int pid = TsPackets.pid(data, at);
        firstHeardMs = sentPids.isEmpty() ? nowMs : firstHeardMs;
        heardMs = nowMs;
        sentPids.set(pid);
        if (TsPackets.hasContent(data, at)) {
            filledPids.set(pid);
        }
        if (TsPackets.startsFrame(data, at) || TsPackets.isScrambled(data, at)) {
            framedPids.set(pid);
        }
        Sections sections = sectionsByPid.get(pid);
        if (sections != null && TsPackets.hasContent(data, at)) {
            for (byte[] section : sections.onPacket(data, at)) {
                if (pid == 0 && Sections.isCurrent(section, TsProgram.ASSOCIATION_TABLE)) {
                    onAssociation(section, nowMs);
                } else if (Sections.isCurrent(section, TsProgram.MAP_TABLE)) {
                    onMap(new Listing(Sections.subjectOf(section), pid), section);
                }
            }
        }
        if (chosen == null) {
            choose(nowMs);
        }
    }

    @Nullable
    TsProgram program() {
        return chosen == null ? null : asSent(chosen);
    }

    private @Nullable TsProgram asSent(Listing listing) {
        TsProgram listed = programs.get(listing);
        if (listed == null || filledPids.get(listed.lead().pid()) || heardMs - firstHeardMs < PICTURE_MS) {
            return listed;
        }
        return listed.tracks().stream()
                .filter(track -> track.isSound() && framedPids.get(track.pid()))
                .findFirst()
                .map(listed::ledBy)
                .orElse(listed);
    }

    /** Whether the association table or a map is on this PID. */
    boolean hasTablesOn(int pid) {
        return sectionsByPid.containsKey(pid);
    }

    /** Whether any program has a track on this PID. */
    boolean hasTrackOn(int pid) {
        return listedPids.get(pid);
    }

    private void onAssociation(byte[] section, long nowMs) {
        List<Listing> stated = new ArrayList<>();
        for (ByteBuffer body = Sections.bodyOf(section); body.remaining() >= 4; ) {
            stated.add(new Listing(body.getChar(), body.getShort() & 0x1FFF));
        }
        stated.removeIf(listing -> listing.number == 0); // the network's table
        streamId = Sections.subjectOf(section);
        listingsBySection.put(section[6] & 0xFF, stated);
        listingsBySection.tailMap(section[7] & 0xFF, false).clear();
        List<Listing> all =
                listingsBySection.values().stream().flatMap(List::stream).toList();
        if (!all.equals(listings)) {
            listings = all;
            listedMs = nowMs;
            chosen = chosen != null && all.contains(chosen) ? chosen : null;
            programs.keySet().retainAll(all);
            sectionsByPid.keySet().removeIf(pid -> pid != 0 && all.stream().noneMatch(each -> each.mapPid == pid));
            all.forEach(listing -> sectionsByPid.computeIfAbsent(listing.mapPid, pid -> new Sections()));
        }
    }

    private void onMap(Listing listing, byte[] section) {
        TsProgram stated = listings.contains(listing) ? TsProgram.parse(streamId, section) : null;
        if (stated != null && !stated.equals(programs.get(listing))) {
            programs.put(listing, stated);
            listedPids.clear();
            programs.values().forEach(program -> program.tracks().forEach(track -> listedPids.set(track.pid())));
        }
    }

    private void choose(long nowMs) {
        for (Listing listing : listings) {
            TsProgram program = asSent(listing);
            if (program != null && sentPids.get(program.lead().pid())) {
                chosen = listing;
                return;
            } else if (nowMs - firstHeardMs < LISTEN_MS || (program == null && mayGetMap(nowMs))) {
                return;
            }
        }
    }

    private boolean mayGetMap(long nowMs) {
        return nowMs - listedMs < PATIENCE_MS && !framedPids.stream().allMatch(listedPids::get);
    }
}
