package tv.tiercast.controller.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.sharing.LinkStewards;
import tv.tiercast.controller.site.LinkMember;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.ShardQuery;
import tv.tiercast.controller.wire.ShardQueryAnswer;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.sharing.CensusTaker;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.sharing.GrantWrite;
import tv.tiercast.protocol.sharing.LinkCall;
import tv.tiercast.protocol.sharing.LinkReply;

/**
 * A leader's part in shared links. It answers the controllers that plan them, and has its own plan each link whose first site is in
 * this shard. It lasts for one term.
 */
final class LinkDesk {
    private static final long REVIEW_MS = 5_000;
    private static final long CONFIRM_MS = 1_000;

    private record Call(int caller, long id) {}

    private record Writing(Call call, LinkConfig link, List<GrantWrite> writes, long untilMs) {}

    private static final class Planned {
        final LinkConfig link;
        long budgetKbps = -1;
        long reviewMs = Long.MIN_VALUE;

        Planned(LinkConfig link) {
            this.link = link;
        }
    }

    private final ShardSites sites;
    private final ShardPost post;
    private final ShardLeader leader;
    private final Supplier<LinkStewards> stewards;
    private final Set<Call> open = new HashSet<>();
    private final List<Writing> writings = new ArrayList<>();
    private final Map<Integer, Planned> byFirstSite = new TreeMap<>();
    private long configVersion = -1;

    LinkDesk(ShardSites sites, ShardPost post, ShardLeader leader, Supplier<LinkStewards> stewards) {
        this.sites = sites;
        this.post = post;
        this.leader = leader;
        this.stewards = stewards;
    }

    /** The caller must then have the leader consider every site. */
    void tick() {
        ClusterView fleet = post.node().fleet();
        if (configVersion != fleet.lineup().version()) {
            configVersion = fleet.lineup().version();
            byFirstSite.clear();
            fleet.lineup().config().getLinksList().stream()
                    .filter(link -> holds(link.getSites(0)))
                    .forEach(link -> byFirstSite.put(link.getSites(0), new Planned(link)));
        }
        sites.all().forEach(site -> site.asLinkMember().releaseIfUnlinked(fleet));
        for (Planned planned : byFirstSite.values()) {
            if (!followBudget(planned) && post.nowMs() >= planned.reviewMs) {
                stewards.get().review(planned.link.getName());
            }
            if (post.nowMs() >= planned.reviewMs) {
                // Links take their turns at different moments.
                planned.reviewMs = post.nowMs()
                        + REVIEW_MS
                        - Math.floorMod(post.nowMs() + HashCommon.mix(planned.link.getSites(0)), REVIEW_MS);
            }
        }
    }

    /** Follows each entry. */
    void onApplied(ShardEntry entry) {
        for (int i = 0; !byFirstSite.isEmpty() && i < entry.getWritesCount(); i++) {
            Planned planned = entry.getWrites(i).hasAppend()
                    ? null
                    : byFirstSite.get(entry.getWrites(i).getSite());
            if (planned != null) {
                followBudget(planned);
            }
        }
        answerWritings();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void onCall(int caller, ShardQuery query) {
        Call call = new Call(caller, query.getCall());
        LinkCall asked;
        try {
            asked = LinkCall.parseFrom(query.getQuery());
        } catch (InvalidProtocolBufferException e) {
            send(call, ShardQueryAnswer.newBuilder().setError("malformed call"));
            return;
        }
        ClusterView fleet = post.node().fleet();
        LinkConfig link = fleet.link(asked.getLink());
        if (fleet.lineup().version() < asked.getConfigVersion() || !open.add(call)) {
            return; // the caller repeats it
        }
        if (link == null || fleet.lineup().version() > asked.getConfigVersion()) {
            send(call, ShardQueryAnswer.newBuilder().setError("the network has just changed"));
        } else if (asked.getFit()) {
            stewards.get()
                    .fit(link.getName())
                    .thenAccept(fitted -> post.after(
                            0, () -> answer(call, LinkReply.newBuilder().setFitted(fitted))));
        } else if (asked.getDeclarationsCount() > 0) {
            for (StoredSite site : sitesOf(link)) {
                site.asLinkMember().catchUp(link.getName(), asked.getDeclarationsList());
                leader.consider(site);
            }
            answer(call, LinkReply.newBuilder());
        } else if (asked.getWritesCount() > 0) {
            write(call, link, asked.getWritesList());
        } else if (asked.getWithoutViewers()) {
            leader.afterProof(() -> {
                CensusTaker taker = new CensusTaker(sites.lineup());
                sitesOf(link).forEach(site -> taker.addFacts(site.ledger()));
                answer(call, describe(link).setCensus(taker.census()));
            });
        } else {
            read(call, link, asked.getAskOwners() ? sitesOf(link) : List.of());
        }
    }

    /** Returns whether it has changed, as it does by a call, an expiry or a planned start. */
    private boolean followBudget(Planned planned) {
        long before = planned.budgetKbps;
        planned.budgetKbps = LinkBudgets.budgetKbps(
                planned.link, member(planned.link.getSites(0)).declarationsFor(planned.link.getName()));
        if (planned.budgetKbps != before) {
            stewards.get().refit(planned.link.getName());
        }
        return planned.budgetKbps != before;
    }

    private void read(Call call, LinkConfig link, List<StoredSite> asked) {
        AtomicInteger left = new AtomicInteger(asked.size() + 1);
        Runnable onHeard = () -> {
            if (left.decrementAndGet() == 0) {
                CensusTaker taker = new CensusTaker(sites.lineup());
                sitesOf(link)
                        .forEach(site -> taker.add(
                                site.unconfirmedLedger(),
                                site.measurements()::link,
                                site.ledger().refusals().forLackOfRoom(site.wallMs())));
                answer(call, describe(link).setCensus(taker.census()));
            }
        };
        asked.forEach(site -> site.askOwner(onHeard));
        leader.afterProof(onHeard);
    }

    private void write(Call call, LinkConfig link, List<GrantWrite> writes) {
        List<GrantWrite> queued = new ArrayList<>();
        for (GrantWrite write : writes) {
            if (member(write.getSite()).queue(write)) {
                queued.add(write);
                leader.consider(sites.findOrCreate(write.getSite()));
            }
        }
        writings.add(new Writing(call, link, queued, post.nowMs() + CONFIRM_MS));
        post.after(CONFIRM_MS, this::answerWritings);
        answerWritings();
    }

    private void answerWritings() {
        for (int i = writings.size() - 1; i >= 0; i--) {
            Writing writing = writings.get(i);
            if (post.nowMs() >= writing.untilMs
                    || writing.writes.stream()
                            .allMatch(write -> member(write.getSite()).hasSettled(write))) {
                writings.remove(i);
                answer(writing.call, describe(writing.link));
            }
        }
    }

    private LinkReply.Builder describe(LinkConfig link) {
        LinkReply.Builder reply = LinkReply.newBuilder();
        sitesOf(link).forEach(site -> reply.addSites(site.asLinkMember().describe(link.getName())));
        return reply;
    }

    /** Nothing is known of a site that has not reported since a restore. */
    private List<StoredSite> sitesOf(LinkConfig link) {
        return link.getSitesList().stream()
                .filter(this::holds)
                .map(sites::findOrCreate)
                .filter(site -> !site.isUnreported())
                .toList();
    }

    private boolean holds(int site) {
        return sites.site(site) != null;
    }

    private LinkMember member(int site) {
        return sites.findOrCreate(site).asLinkMember();
    }

    private void answer(Call call, LinkReply.Builder reply) {
        send(call, ShardQueryAnswer.newBuilder().setAnswer(reply.build().toByteString()));
    }

    private void send(Call call, ShardQueryAnswer.Builder answer) {
        open.remove(call);
        post.answerQuery(call.caller, answer.setCall(call.id));
    }
}
