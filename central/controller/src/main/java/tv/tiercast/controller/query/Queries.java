package tv.tiercast.controller.query;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import tv.tiercast.controller.operator.QueryHandler;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.PlannedBudgets;
import tv.tiercast.core.lineup.LinkTerms;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.core.plan.hold.HoldEnd;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * Answers the queries of query.proto. It runs on a shard's loop, where budget cuts wait for it, so it
 * only copies and counts, and it takes one site, or one page of sites, at a time.
 */
public final class Queries implements QueryHandler {
    private static final int SITES_PER_PAGE = 128;

    private static final int DECLARATIONS_PER_PAGE = 4096;
    private static final int PORTS_BYTES_PER_PAGE = 128 << 10;

    @Override
    public byte[] answer(ShardView shard, byte[] bytes) {
        Query query = parse(bytes);
        Reply.Builder reply = Reply.newBuilder();
        switch (query.getKindCase()) {
            case OVERVIEW -> overview(shard, query.getOverview(), reply);
            case STATE -> one(shard, query.getState(), site -> reply.addStates(state(shard, site)));
            case COPY -> one(shard, query.getCopy(), site -> reply.setCopy(copy(shard, site, query)));
            case DECLARED -> declared(shard, query.getDeclared(), reply);
            case VIEWER -> find(shard, query.getViewer(), reply);
            case DECLARATIONS ->
                page(shard, query.getDeclarations(), SITES_PER_PAGE, reply, site -> declarations(site, reply));
            case PORTS ->
                page(
                        shard.sites(),
                        query.getPorts(),
                        PORTS_BYTES_PER_PAGE,
                        site -> PORTS_BYTES_PER_PAGE / SITES_PER_PAGE
                                + site.ports().getPacked().size(),
                        reply,
                        site -> ports(shard, site, reply));
            case PORTS_OF -> one(shard, query.getPortsOf(), site -> ports(shard, site, reply));
            case KIND_NOT_SET -> throw new IllegalArgumentException("this controller does not know that query");
        }
        return reply.build().toByteArray();
    }

    @Override
    public List<? extends SiteView> ownersToAsk(ShardView shard, byte[] bytes) {
        Query query;
        try {
            query = Query.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            return List.of(); // the answer says so
        }
        List<SiteView> asked = new ArrayList<>();
        FindViewer find = query.getViewer();
        if (query.getAskOwner() && (query.hasCopy() || find.hasSite())) {
            one(shard, query.hasCopy() ? query.getCopy() : find.getSite(), asked::add);
        } else if (query.getAskOwner() && find.hasMembers()) {
            members(shard, find, Reply.newBuilder(), asked::add);
        }
        return asked;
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
        page(shard.sites(), page, size, site -> 1, reply, visit);
    }

    /** Visits sites until their weights add up to {@code size}. */
    private static void page(
            Collection<? extends SiteView> sites,
            Page page,
            int size,
            ToIntFunction<SiteView> weight,
            Reply.Builder reply,
            Consumer<SiteView> visit) {
        int visited = 0;
        for (SiteView site : sites) {
            if (site.facts().site() < page.getFromSite()) {
                continue;
            }
            if (visited >= size) {
                reply.setNextSite(site.facts().site());
                return;
            }
            visited += weight.applyAsInt(site);
            visit.accept(site);
        }
    }

    private static void overview(ShardView shard, Page page, Reply.Builder reply) {
        page(shard, page, SITES_PER_PAGE, reply, site -> reply.addStates(state(shard, site)));
        if (page.getFromSite() == 0) {
            shard.sitesEver().stream()
                    .filter(site -> shard.site(site.facts().site()) == null
                            && site.facts().viewers() > 0
                            && site.contact().connected())
                    .forEach(site -> reply.addDrainingBuilder()
                            .setSite(site.facts().site())
                            .setViewers(site.facts().viewers()));
        }
    }

    private static void declared(ShardView shard, Page page, Reply.Builder reply) {
        Map<Long, DeclaredAt.Builder> byCall = new LinkedHashMap<>();
        page(
                shard.sitesEver(),
                page,
                DECLARATIONS_PER_PAGE,
                site -> 1 + site.declared().size(),
                reply,
                site -> {
                    for (Declaration declaration : site.declared()) {
                        DeclaredAt.Builder call = byCall.computeIfAbsent(
                                declaration.getCall(),
                                unused -> DeclaredAt.newBuilder()
                                        .setFirst(declaration)
                                        .setLeastKbps(declaration.getKbps()));
                        call.setLeastKbps(Math.min(call.getLeastKbps(), declaration.getKbps()))
                                .setMostKbps(Math.max(call.getMostKbps(), declaration.getKbps()))
                                .addSites(site.facts().site());
                    }
                });
        byCall.values().forEach(reply::addDeclared);
    }

    private static void find(ShardView shard, FindViewer find, Reply.Builder reply) {
        Consumer<SiteView> trace = site -> trace(shard, site, find, reply);
        switch (find.getAmongCase()) {
            case MEMBERS -> members(shard, find, reply, trace);
            case STORIES -> page(shard, find.getStories(), SITES_PER_PAGE, reply, trace);
            default ->
                one(
                        shard,
                        find.getSite(),
                        trace.andThen(site -> reply.setMisranked(site.isMisranked(find.getViewer()))));
        }
    }

    private static void members(ShardView shard, FindViewer find, Reply.Builder reply, Consumer<SiteView> visit) {
        page(shard, find.getMembers(), SITES_PER_PAGE, reply, site -> {
            if (site.mayKnow(find.getViewer())) {
                visit.accept(site);
            }
        });
    }

    private static void trace(ShardView shard, SiteView site, FindViewer find, Reply.Builder reply) {
        noteUnreported(site, reply);
        long viewer = find.getViewer();
        List<ViewerEvent> refusals = site.localRefusals(viewer);
        if (site.mayKnow(viewer) || !refusals.isEmpty()) {
            ViewerTrace.Builder trace = reply.addViewersBuilder()
                    .setSite(state(shard, site))
                    .addAllEvents(refusals)
                    .setUntold(site.isUntold(viewer))
                    .setFile(fileOf(site)
                            .setViewer(viewer)
                            .setStories(site.storiesAbout(viewer))
                            .setOnlyIfAdmitted(find.hasMembers()));
            site.damaged().stream().filter(each -> each.getViewer() == viewer).forEach(trace::mergeDamage);
        }
    }

    private static void noteUnreported(SiteView site, Reply.Builder reply) {
        if (site.isUnreported()) {
            reply.addUnreported(site.facts().site());
        }
    }

    private static void ports(ShardView shard, SiteView site, Reply.Builder reply) {
        reply.addStates(state(shard, site)).addPorts(site.ports());
    }

    private static void declarations(SiteView site, Reply.Builder reply) {
        noteUnreported(site, reply);
        if (site.lastOpener().getOwner().getClockId() != 0) {
            reply.addOpeners(site.lastOpener());
        }
        for (Declaration declaration : LinkBudgets.declarations(site.dueBudget())) {
            reply.addDeclarationsBuilder().setSite(site.facts().site()).setDeclaration(declaration);
        }
    }

    private static SiteCopy copy(ShardView shard, SiteView site, Query query) {
        return SiteCopy.newBuilder()
                .setFile(fileOf(site).setAsStored(query.getAsStored()))
                .setState(state(shard, site))
                .setSiteNowMs(site.siteNowMs())
                .setDueBudget(site.dueBudget())
                .addAllSeries(query.getWithSeries() ? site.series() : List.of())
                .build();
    }

    private static SiteFile.Builder fileOf(SiteView site) {
        return SiteFile.newBuilder()
                .setChain(site.stored())
                .setLinks(site.links())
                .setLinksAreFresh(site.hasFreshLinks())
                .setWallMs(site.wallMs());
    }

    /** It makes no pass over the viewers. */
    public static SiteState state(ShardView shard, SiteView site) {
        SiteFacts facts = site.facts();
        boolean mayBeShort = facts.rationed() > 0
                || facts.parked() > 0
                || Shortage.isTight(shard.lineup(), facts.budget(), facts.loads());
        Shortage shortage = mayBeShort ? site.shortage() : Shortage.NONE;
        SiteView.Contact contact = site.contact();
        SiteState.Builder state = SiteState.newBuilder()
                .setPortsVersion(site.ports().getVersion())
                .setPortsViewers(site.ports().getViewers());
        LinkBudgets.declarations(site.dueBudget()).stream()
                .filter(reading -> !reading.getWithdrawn() && reading.getOverdueWallMs() != 0)
                .min(Comparator.comparingLong(Declaration::getOverdueWallMs))
                .ifPresent(state::setReadingDueFirst);
        countShortage(site, shortage, state);
        if (state.getRecovering()) {
            HoldEnd.wallMs(facts.holds()).ifPresent(state::setHoldEndsWallMs);
        }
        site.steersVideo().ifPresent(state::setSteersVideo);
        state.setWithoutTier(shortage.withoutTier())
                .setRefused(facts.refusedAt(site.wallMs()))
                .setDark(site.dark())
                .setFlawFoundWallMs(site.flawFoundWallMs());
        if (facts.budget().hasLinkShare()) {
            state.setLinkShare(facts.budget().getLinkShare());
        }
        long dueKbps = Budgets.effectiveKbps(site.dueBudget());
        state.setBudgetKbps(facts.owner().getEpoch() == 0 ? dueKbps : facts.budgetKbps());
        if (dueKbps != state.getBudgetKbps()) {
            state.setPendingBudgetKbps(dueKbps);
        }
        return state.setSite(facts.site())
                .setOwner(site.owner())
                .setVersion(site.unconfirmedFacts().version())
                .setConfigVersion(facts.configVersion())
                .setSilentSinceStart(contact.silentMs() == Long.MAX_VALUE)
                .setKeysVersion(site.keysVersion())
                .setViewers(facts.viewers())
                .setGroups(facts.groups())
                .setCommittedKbps(facts.loadKbps())
                .setAgent(site.owner().getViewerAddress())
                .setSentKbps(contact.sentKbps())
                .setSentBytes(contact.sentBytes())
                .setConnected(contact.connected())
                .setBudgetPending(contact.budgetPending())
                .setForwarderDown(contact.forwarderDown())
                .setInstalledVersion(contact.installedVersion())
                .addAllVitals(site.vitals())
                .setUnreported(site.isUnreported())
                .setMaintenance(PlannedBudgets.isUnderMaintenance(site.dueBudget()))
                .setPutsOff(SiteTerms.putsOff(facts.budget()) || LinkTerms.putsOff(facts.budget()))
                .build();
    }

    /** Counts only what the site is known to have applied. */
    private static void countShortage(SiteView site, Shortage shortage, SiteState.Builder state) {
        SiteView.Contact contact = site.contact();
        StandingFallback fallback = site.fallback();
        int parked = site.facts().parked();
        if (fallback != null) {
            // Those who were lowered before may be among the moved, so this is the least that it can be.
            int lowered = Math.max(shortage.lowered(), fallback.getMoved()) - (fallback.getParked() - parked);
            state.setFallback(fallback).setParked(fallback.getParked()).setLowered(Math.max(0, lowered));
        } else if (site.isUnreported()
                || (contact.budgetPending() && !contact.connected() && contact.installedVersion() == 0)) {
            state.setUnheard(true);
        } else {
            state.setParked(parked)
                    .setLowered(shortage.lowered())
                    .setRecovering(shortage.lowered() > 0 && !shortage.binding());
        }
    }
}
