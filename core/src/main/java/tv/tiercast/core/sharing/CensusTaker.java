package tv.tiercast.core.sharing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import tv.tiercast.core.ledger.GroupSet;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.lineup.Emergencies;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.core.plan.solve.MenuCache;
import tv.tiercast.core.plan.solve.Preference;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteTiers;
import tv.tiercast.protocol.sharing.LinkCensus;

/** Counts the viewers of some sites behind one link. Each counts with the tiers that its device, its line and its own site allow. */
public final class CensusTaker {
    /** @param device the catalog's index */
    private record Member(SiteWishes.Viewer viewer, int device, int lossPpm) {}

    private final Lineup catalog;
    private final Long2IntOpenHashMap viewersByKind = new Long2IntOpenHashMap();
    private final List<Ledger> ledgers = new ArrayList<>();
    private final Set<Refusal> refused = new LinkedHashSet<>();
    private final Set<SiteTiers> facts = new LinkedHashSet<>();
    private final IntSet alerts = new IntLinkedOpenHashSet();
    private final IntSet waysBack = new IntLinkedOpenHashSet();
    private final IntSet idle = new IntLinkedOpenHashSet();
    private boolean realOnly;
    private boolean lagging;

    public CensusTaker(Lineup catalog) {
        this.catalog = catalog;
    }

    /**
     * Counts a site.
     *
     * @param linkOf a viewer's link state, however old. It only opens tiers, and the site still moves nobody without a fresh one.
     */
    public void add(Ledger ledger, LongToIntFunction linkOf, Stream<Refusal> lately) {
        Lineup own = catalog.unsharedUnder(ledger.budget());
        MenuCache cache = MenuCache.of(own);
        int alert = Emergencies.in(ledger.budget()).getChannel();
        List<Member> members = new ArrayList<>(ledger.size());
        for (int slot = 0; slot < ledger.size(); slot++) {
            String device = ledger.device(slot);
            int channel = own.hasTierFor(alert, device)
                    ? alert
                    : own.hasTierFor(ledger.ownChannel(slot), device) ? ledger.ownChannel(slot) : ledger.channel(slot);
            boolean plays = own.hasTierFor(channel, device);
            boolean stays = channel == ledger.channel(slot);
            if (!stays || !plays) {
                idle.add(ledger.channel(slot));
            }
            if (channel == alert) {
                waysBack.add(ledger.ownChannel(slot) == 0 ? ledger.channel(slot) : ledger.ownChannel(slot));
            }
            if (plays) {
                Ladder ladder = requireNonNull(own.ladder(channel));
                int link = linkOf.applyAsInt(ledger.viewer(slot));
                int heldKbps = stays ? ledger.kbps(slot) : 0;
                int ceilingKbps = LinkState.isFresh(link) ? LinkState.ceilingKbps(link) : heldKbps;
                // A broadcast's lowest tier may lack the picture.
                int rank = channel == alert ? 0 : ladder.rankOf(ledger.rank(slot));
                int lossPpm = LinkState.lossPpm(link);
                Preference preference = cache.preference(ladder, own.device(device), ceilingKbps, lossPpm, rank);
                members.add(new Member(
                        new SiteWishes.Viewer(ladder, preference, rank, ladder.tierOf(heldKbps)),
                        catalog.device(device),
                        lossPpm));
            }
        }
        SiteWishes wishes = new SiteWishes(own, Lists.transform(members, Member::viewer), ledger.budgetKbps());
        members.forEach(member -> count(member, wishes.optionsOf(member.viewer), alert));
        ledgers.add(ledger);
        lately.filter(Refusal::getOnSharedLink)
                .forEach(one -> refused.add(Refusal.newBuilder()
                        .setChannel(one.getChannel())
                        .setPriority(one.getPriority())
                        .setDevice(one.getDevice())
                        .build()));
        addFacts(ledger);
    }

    /** Takes only what a site says of its tiers. */
    public void addFacts(Ledger ledger) {
        Budget budget = ledger.budget();
        facts.add(SiteTiers.newBuilder()
                .addAllCharges(budget.getTiers().getChargesList())
                .addAllFavoured(budget.getTiers().getFavouredList())
                .build());
        realOnly |= budget.getRealAddressesOnly();
        lagging |= ledger.size() > 0 && (budget.hasHoldover() || ledger.configVersion() != catalog.version());
    }

    private void count(Member member, int options, int alert) {
        Ladder own = member.viewer.ladder();
        if (options == 0) {
            idle.add(own.number());
            return;
        }
        if (own.number() == alert) {
            alerts.add(alert);
        }
        int arriving = inCatalog(own, options & ~own.unavailable());
        viewersByKind.addTo(
                ViewerKind.of(own.number(), member.device, member.viewer.rank(), arriving, member.lossPpm), 1);
    }

    /** A site's ladder may be an earlier one, or lack the tiers with invented addresses. */
    private int inCatalog(Ladder own, int tiers) {
        Ladder listed = catalog.ladder(own.number());
        int same = 0;
        for (int rest = tiers; listed != null && rest != 0; rest &= rest - 1) {
            same |= listed.bitOf(own.kbps(Integer.numberOfTrailingZeros(rest)));
        }
        return same;
    }

    public LinkCensus census() {
        LinkCensus.Builder census = LinkCensus.newBuilder()
                .addCarried(GroupSet.carriedBy(ledgers).toMessage())
                .addAllRefused(refused)
                .addAllAlerts(alerts)
                .addAllWaysBack(waysBack)
                .addAllIdle(idle)
                .setRealAddressesOnly(realOnly)
                .setLagging(lagging);
        viewersByKind
                .long2IntEntrySet()
                .fastForEach(each -> census.addKind(each.getLongKey()).addViewers(each.getIntValue()));
        facts.forEach(census::mergeTiers);
        return census.build();
    }
}
