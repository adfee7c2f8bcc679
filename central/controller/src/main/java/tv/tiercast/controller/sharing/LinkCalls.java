package tv.tiercast.controller.sharing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.LinkCall;
import tv.tiercast.protocol.sharing.LinkReply;
import tv.tiercast.runtime.OperationFailedException;

/** Puts one call to the leaders of all the shards of a link's sites. A shard that does not answer is left out of the reply. */
public record LinkCalls(Operator operator, LinkConfig link, long configVersion, Executor executor) {
    /** What the sites hold, and their census. */
    public CompletableFuture<LinkReply> read(boolean askOwners) {
        return sendToAll(LinkCall.newBuilder().setAskOwners(askOwners));
    }

    /** Gives the link's declarations to the sites that lack some. */
    CompletableFuture<LinkReply> spread(List<Declaration> declarations) {
        return sendToAll(LinkCall.newBuilder().addAllDeclarations(declarations));
    }

    /** What the sites hold, without their viewers. */
    public CompletableFuture<LinkReply> readGrants() {
        return sendToAll(LinkCall.newBuilder().setWithoutViewers(true));
    }

    private CompletableFuture<LinkReply> sendToAll(LinkCall.Builder call) {
        Map<Integer, LinkCall.Builder> byShard = new TreeMap<>();
        link.getSitesList().forEach(site -> byShard.put(shardOf(site), call));
        return send(byShard);
    }

    /** Has the link planned for all that was committed before, and tells whether it is known to be within its budget. */
    public CompletableFuture<Boolean> fit() {
        return send(Map.of(shardOf(link.getSites(0)), LinkCall.newBuilder().setFit(true)))
                .thenApply(LinkReply::getFitted);
    }

    CompletableFuture<LinkReply> write(List<GrantWrite> writes) {
        Map<Integer, LinkCall.Builder> byShard = new TreeMap<>();
        writes.forEach(write -> byShard.computeIfAbsent(shardOf(write.getSite()), shard -> LinkCall.newBuilder())
                .addWrites(write));
        return send(byShard);
    }

    private CompletableFuture<LinkReply> send(Map<Integer, LinkCall.Builder> byShard) {
        CompletableFuture<ByteString> all = CompletableFuture.completedFuture(ByteString.EMPTY);
        for (Map.Entry<Integer, LinkCall.Builder> each : byShard.entrySet()) {
            LinkCall call = each.getValue()
                    .setLink(link.getName())
                    .setConfigVersion(configVersion)
                    .build();
            // Messages that are joined end to end read as their merger.
            all = all.thenCombine(
                    operator.callLink(each.getKey(), call)
                            .handle((answer, failure) -> answer == null ? ByteString.EMPTY : answer.bytes()),
                    ByteString::concat);
        }
        return all.thenApplyAsync(LinkCalls::parse, executor);
    }

    private static LinkReply parse(ByteString bytes) {
        try {
            return LinkReply.parseFrom(bytes.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new OperationFailedException("a controller's answer about a link is malformed", e);
        }
    }

    private int shardOf(int site) {
        return site % operator.shardCount();
    }
}
