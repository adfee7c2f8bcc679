package tv.tiercast.controller.query;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/**
 * Answers the queries of query.proto. It runs on a shard's loop, where budget cuts wait for it, so it
 * only copies, and it takes one site, or one page of sites, at a time.
 */
public final class Queries implements QueryHandler {
    private static final int SITES_PER_PAGE = 128;
    private static final int STORIES_PER_PAGE = 64;

    @Override
    public byte[] answer(ShardView shard, byte[] bytes) {
        Query query = parse(bytes);
        Reply.Builder reply = Reply.newBuilder();
        switch (query.getKindCase()) {
            case OVERVIEW ->
                page(shard, query.getOverview(), SITES_PER_PAGE, reply, site -> reply.addStates(state(site)));
            case STATE -> one(shard, query.getState(), site -> reply.addStates(state(site)));
            case COPY -> one(shard, query.getCopy(), site -> reply.setCopy(copy(site, query.getWithSeries())));
            case VIEWER -> find(shard, query.getViewer(), reply);
            case DECLARATIONS ->
                page(shard, query.getDeclarations(), SITES_PER_PAGE, reply, site -> declarations(site, reply));
            case KIND_NOT_SET -> throw new IllegalArgumentException("this controller does not know that query");
        }
        return reply.build().toByteArray();
    }

    private static Query parse(byte[] bytes) {
        try {
            return Query.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("malformed query", e);
        }
    }

    private static void one(ShardView shard, int number, Consumer<SiteView> visit) {
        SiteView site = shard.site(number);
        if (site != null) {
            visit.accept(site);
        }
    }

    private static void page(ShardView shard, Page page, int size, Reply.Builder reply, Consumer<SiteView> visit) {
        int visited = 0;
        for (SiteView site : shard.sites()) {
            if (site.ledger().site() < page.getFromSite()) {
                continue;
            }
            if (visited++ == size) {
                reply.setNextSite(site.ledger().site());
                return;
            }
            visit.accept(site);
        }
    }

    private static void find(ShardView shard, FindViewer find, Reply.Builder reply) {
        Consumer<SiteView> trace = site -> trace(site, find.getViewer(), reply);
        switch (find.getAmongCase()) {
            case MEMBERS ->
                page(shard, find.getMembers(), SITES_PER_PAGE, reply, site -> {
                    if (site.ledger().contains(find.getViewer())) {
                        trace.accept(site);
                    }
                });
            case STORIES -> page(shard, find.getStories(), STORIES_PER_PAGE, reply, trace);
            default -> one(shard, find.getSite(), trace);
        }
    }

    private static void trace(SiteView site, long viewer, Reply.Builder reply) {
        Ledger ledger = site.ledger();
        int slot = ledger.slotOf(viewer);
        List<ViewerEvent> events = site.story(viewer);
        if (slot == Ledger.NONE && events.isEmpty()) {
            return;
        }
        ViewerTrace.Builder trace =
                reply.addViewersBuilder().setSite(state(site)).addAllEvents(events);
        if (slot != Ledger.NONE) {
            trace.setNumber(ledger.number(slot))
                    .setLink(isFresh(site) ? site.measurements().link(viewer) : LinkState.NONE)
                    .setPlace(Change.newBuilder()
                            .setViewer(viewer)
                            .setChannel(ledger.channel(slot))
                            .setKbps(ledger.kbps(slot))
                            .setAddress(ledger.address(slot))
                            .setSource(ledger.source(slot))
                            .setReason(ledger.reason(slot))
                            .setPriority(ledger.priority(slot))
                            .setDevice(ledger.device(slot)));
        }
    }

    private static void declarations(SiteView site, Reply.Builder reply) {
        for (Declaration declaration : site.ledger().budget().getDeclarationsList()) {
            reply.addDeclarationsBuilder().setSite(site.ledger().site()).setDeclaration(declaration);
        }
    }

    private static SiteCopy copy(SiteView site, boolean withSeries) {
        SiteSnapshot ledger = site.ledger().snapshot();
        SiteCopy.Builder copy = SiteCopy.newBuilder()
                .setState(state(site))
                .setLedger(ledger)
                .addAllSeries(withSeries ? site.series() : List.of());
        boolean fresh = isFresh(site);
        for (int i = 0; i < ledger.getViewerCount(); i++) {
            copy.addLinks(fresh ? site.measurements().link(ledger.getViewer(i)) : LinkState.NONE);
        }
        return copy.build();
    }

    private static boolean isFresh(SiteView site) {
        return site.measurements().isFresh(site.ledger().owner().getClockId(), site.siteNowMs());
    }

    private static SiteState state(SiteView site) {
        Ledger ledger = site.ledger();
        SiteView.Contact contact = site.contact();
        return SiteState.newBuilder()
                .setSite(ledger.site())
                .setVersion(ledger.version())
                .setViewers(ledger.size())
                .setParked(ledger.parked())
                .setLowered(ledger.lowered())
                .setGroups(ledger.groups().carried())
                .setBudgetKbps(ledger.budgetKbps())
                .setCommittedKbps(ledger.loadKbps())
                .setAgent(ledger.owner().getViewerAddress())
                .setSentKbps(contact.sentKbps())
                .setSentBytes(contact.sentBytes())
                .setConnected(contact.connected())
                .setBudgetPending(contact.budgetPending())
                .setForwarderDown(contact.forwarderDown())
                .setInstalledVersion(contact.installedVersion())
                .addAllVitals(site.vitals())
                .build();
    }
}
