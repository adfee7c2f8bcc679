package tv.tiercast.controller.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.protocol.ports.PortsStored;
import tv.tiercast.protocol.ports.PortsWrite;
import tv.tiercast.protocol.ports.PortsWrites;

/** A leader's part in an upload of ports tables. A call that a term leaves unanswered is repeated to the next leader. */
final class PortsDesk {
    private PortsDesk() {}

    static void onCall(int caller, ShardQuery query, ShardSites sites, ShardPost post, ShardLeader leader) {
        ShardQueryAnswer.Builder answer = ShardQueryAnswer.newBuilder().setCall(query.getCall());
        List<PortsWrite> writes;
        try {
            writes = PortsWrites.parseFrom(query.getQuery()).getWritesList();
        } catch (InvalidProtocolBufferException e) {
            post.answerQuery(caller, answer.setError("malformed call"));
            return;
        }
        for (PortsWrite write : writes) {
            siteOf(write, sites).writes().addPorts(write);
            leader.consider(siteOf(write, sites));
        }
        whenSettled(writes, sites, post, stored -> post.answerQuery(caller, answer.setAnswer(stored.toByteString())));
    }

    private static void whenSettled(
            List<PortsWrite> writes, ShardSites sites, ShardPost post, Consumer<PortsStored> then) {
        if (writes.stream().anyMatch(write -> siteOf(write, sites).writes().isOpen(write))) {
            post.afterProof(() -> whenSettled(writes, sites, post, then));
        } else if (post.isLeading()) {
            PortsStored.Builder stored = PortsStored.newBuilder();
            writes.stream()
                    .filter(write -> siteOf(write, sites).ports().equals(write.getTable()))
                    .forEach(write -> stored.addSites(write.getTable().getSite()));
            then.accept(stored.build());
        }
    }

    private static StoredSite siteOf(PortsWrite write, ShardSites sites) {
        return sites.findOrCreate(write.getTable().getSite());
    }
}
