package tv.tiercast.lab.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.ControllerFrame;
import tv.tiercast.protocol.site.ShardPresence;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.simulator.Machine;
import tv.tiercast.simulator.SimNetwork;

/**
 * Reads what controllers tell agents. A site would drop a second record of one version, and would
 * mend a cluster that had lost records, so neither need show from outside. Both are lost writes.
 */
final class RecordWatch implements SimNetwork.Tap {
    private record Key(int site, long version) {}

    private record Seat(Machine controller, int number) {}

    private record Suspicion(int term, String problem) {}

    private final Map<Seat, Suspicion> suspicions = new HashMap<>();
    private final SimFleet fleet;
    private final int shards;
    private final List<String> problems;
    private final Map<Key, SiteRecord> sent = new HashMap<>();
    private final Map<Seat, Integer> termByShard = new HashMap<>();
    private final Map<Seat, Integer> termWhenBehindSite = new HashMap<>();

    RecordWatch(SimFleet fleet, int shards, List<String> problems) {
        this.fleet = fleet;
        this.shards = shards;
        this.problems = problems;
    }

    @Override
    public byte[] pass(Machine from, Machine to, byte[] bytes) {
        // A restored cluster has lost its records, and is meant to learn from the sites.
        if (problems.isEmpty() && fleet.losses() == 0 && fleet.isController(from) && !fleet.isController(to)) {
            try {
                ControllerFrame frame = ControllerFrame.parseFrom(bytes);
                for (ShardPresence shard : frame.getPresence().getShardsList()) {
                    Seat seat = new Seat(from, shard.getShard());
                    termByShard.merge(seat, (int) shard.getTerm(), Math::max);
                    // One that has just been deposed may send its successor's records before it says so.
                    Suspicion suspicion = suspicions.remove(seat);
                    if (suspicion != null && suspicion.term == shard.getTerm()) {
                        problems.add(suspicion.problem);
                    }
                }
                frame.getMessagesList().forEach(message -> check(from, message));
            } catch (InvalidProtocolBufferException e) {
                problems.add(from + " sent a malformed frame");
            }
        }
        return bytes;
    }

    private void check(Machine from, ToSite message) {
        int site = message.getSite();
        int term = termByShard.getOrDefault(new Seat(from, site % shards), 0);
        for (SiteRecord record : message.getRecordsList()) {
            SiteRecord first = sent.putIfAbsent(new Key(site, record.getVersion()), record);
            if (first != null && !first.equals(record)) {
                problems.add(
                        "lost write: " + from + " sent a second record " + record.getVersion() + " of site " + site);
            }
            // A deposed leader may find a site ahead of it, but can then commit nothing in that term.
            if (first == null && termWhenBehindSite.getOrDefault(new Seat(from, site), -1) == term) {
                String problem =
                        "lost write: " + from + " leads, but had to learn site " + site + "'s ledger from the site";
                suspicions.put(new Seat(from, site % shards), new Suspicion(term, problem));
            }
        }
        if (message.getWantSnapshot()) {
            termWhenBehindSite.put(new Seat(from, site), term);
        }
    }
}
