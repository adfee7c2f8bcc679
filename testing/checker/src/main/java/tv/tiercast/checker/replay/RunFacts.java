package tv.tiercast.checker.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.ViewerStop;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;

/** What the runner saw, sorted by site. Read-only once built, so all threads share it. */
public final class RunFacts {
    private static final long STANDBY_READY_US = 10_000_000;
    private static final long TAKEOVER_US = 1_000_000;

    private final History history;
    private final Catalog catalog;
    private final Map<Integer, Branches> branches = new TreeMap<>();
    private final Map<Integer, Map<String, Declarations>> declarations = new HashMap<>();
    private final Map<Integer, Outages> outages = new HashMap<>();
    private final Map<Integer, StoredLog> logs = new HashMap<>();
    private final Map<Integer, RunEvent> ledgers = new HashMap<>();
    private final NavigableMap<Long, Catalog> laterCatalogs = new TreeMap<>();
    private final Map<Long, Catalog> byVersion = new HashMap<>();
    private final Map<ViewerStop, Long> stopsUs = new HashMap<>();
    private int faults;

    public RunFacts(History history) {
        this.history = history;
        this.catalog = new Catalog(history.header().getNetwork());
        byVersion.put(1L, catalog);
        for (SiteConfig site : history.header().getNetwork().getSitesList()) {
            Branches tree = new Branches(site.getLinksList());
            branches.put(site.getId(), tree);
            declarations.put(
                    site.getId(),
                    tree.names().stream().collect(Collectors.toMap(link -> link, link -> new Declarations())));
            // A site's own record goes to the controllers before it comes back.
            outages.put(site.getId(), new Outages(roundTripUs() / 2));
            logs.put(site.getId(), new StoredLog());
        }
        allowBases(history.header().getNetwork());
        List<FaultSpan> spans = history.faults();
        spans.forEach(span -> addFault(asItHitsSites(span, spans), span));
        for (RunEvent event : history.runEvents()) {
            switch (event.getBodyCase()) {
                case DECLARATION_SENT ->
                    declarations(
                                    event.getDeclarationSent().getSite(),
                                    event.getDeclarationSent().getLink())
                            .onSent(event.getDeclarationSent(), event.getAtUs());
                case DECLARATION_ANSWERED ->
                    declarations
                            .getOrDefault(event.getDeclarationAnswered().getSite(), Map.of())
                            .values()
                            .forEach(link -> link.onAnswered(event.getDeclarationAnswered(), event.getAtUs()));
                case LEDGER -> ledgers.put(event.getLedger().getSite(), event);
                case STORED -> log(event.getStored().getSite()).add(event.getStored(), event.getAtUs());
                case LEDGER_SAMPLE -> log(event.getLedgerSample().getSite()).add(event.getLedgerSample());
                case GRANTED -> log(event.getGranted().getSite()).add(event.getGranted());
                case STOP -> stopsUs.putIfAbsent(event.getStop(), event.getAtUs());
                case NETWORK -> {
                    allowBases(event.getNetwork());
                    Catalog later = new Catalog(event.getNetwork());
                    laterCatalogs.put(event.getAtUs(), later);
                    byVersion.put(event.getNetwork().getVersion(), later);
                }
                default -> {}
            }
        }
    }

    public Set<Integer> sites() {
        return branches.keySet();
    }

    public int faults() {
        return faults;
    }

    public int controllers() {
        return history.header().getControllers();
    }

    /** 0 if the history does not say. */
    int agentsPerSite() {
        return history.header().getAgentsPerSite();
    }

    long roundTripUs() {
        return Math.round(history.header().getRoundTripMs() * 1_000);
    }

    public double seconds(long atUs) {
        return (atUs - history.window().getStartUs()) / 1e6;
    }

    /** Where a history does not name the version, the first catalog is known to hold until the first change. */
    @Nullable
    Catalog catalog(long version, long atUs) {
        Catalog named = version == 0 ? null : byVersion.get(version);
        return named == null && laterCatalogs.floorKey(atUs) == null ? catalog : named;
    }

    Branches branches(int site) {
        return branches.getOrDefault(site, new Branches(List.of()));
    }

    Declarations declarations(int site, String link) {
        return declarations.getOrDefault(site, Map.of()).getOrDefault(link, new Declarations());
    }

    public Outages outages(int site) {
        return outages.getOrDefault(site, new Outages(0));
    }

    long stoppedUs(long viewer, boolean confirmed) {
        return stopsUs.isEmpty()
                ? History.NEVER_US
                : stopsUs.getOrDefault(
                        ViewerStop.newBuilder()
                                .setViewer(viewer)
                                .setConfirmed(confirmed)
                                .build(),
                        History.NEVER_US);
    }

    StoredLog log(int site) {
        return logs.getOrDefault(site, new StoredLog());
    }

    @Nullable
    RunEvent ledger(int site) {
        return ledgers.get(site);
    }

    /** The first catalog, and each that the operator had asked for by then. */
    List<Catalog> catalogsBy(long atUs) {
        return laterCatalogs.isEmpty()
                ? List.of(catalog)
                : Stream.concat(Stream.of(catalog), laterCatalogs.headMap(atUs, true).values().stream())
                        .toList();
    }

    private void allowBases(NetworkConfig network) {
        for (SiteConfig site : network.getSitesList()) {
            declarations(site.getId(), "").allow(site.getUplinkKbps(), site.getTvShare());
            site.getLinksList()
                    .forEach(link ->
                            declarations(site.getId(), link.getName()).allow(link.getKbps(), link.getTvShare()));
        }
    }

    /** An agent's fault is over for its sites once a healthy standby has had time to take them. */
    private static FaultSpan asItHitsSites(FaultSpan span, List<FaultSpan> all) {
        boolean takenOver = span.fault().getCovered()
                && all.stream()
                        .noneMatch(other -> !other.equals(span)
                                && other.untilUs() >= span.fromUs() - STANDBY_READY_US
                                && other.fromUs() <= span.fromUs() + 2 * TAKEOVER_US);
        return takenOver
                ? new FaultSpan(span.fault(), span.fromUs(), Math.min(span.untilUs(), span.fromUs() + TAKEOVER_US))
                : span;
    }

    private void addFault(FaultSpan span, FaultSpan whole) {
        faults++;
        List<Integer> sites = span.hits(Fault.Target.CONTROLLER)
                ? List.copyOf(sites())
                : span.fault().getSitesList();
        sites.forEach(site -> outages(site).add(span, whole));
    }
}
