package tv.tiercast.checker.replay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;

/** What the runner saw, sorted by site. Read-only once built, so all threads share it. */
public final class RunFacts {
    private final History history;
    private final Catalog catalog;
    private final Map<Integer, Declarations> declarations = new TreeMap<>();
    private final Map<Integer, Outages> outages = new HashMap<>();
    private final Map<Integer, RunEvent> ledgers = new HashMap<>();
    private final NavigableMap<Long, Catalog> laterCatalogs = new TreeMap<>();
    private int faults;

    public RunFacts(History history) {
        this.history = history;
        this.catalog = new Catalog(history.header().getNetwork());
        for (SiteConfig site : history.header().getNetwork().getSitesList()) {
            declarations.put(site.getId(), new Declarations());
            outages.put(site.getId(), new Outages());
        }
        allowBases(history.header().getNetwork());
        history.faults().forEach(this::addFault);
        for (RunEvent event : history.runEvents()) {
            switch (event.getBodyCase()) {
                case DECLARATION_SENT ->
                    declarations(event.getDeclarationSent().getSite())
                            .onSent(event.getDeclarationSent().getDeclaration(), event.getAtUs());
                case DECLARATION_ANSWERED ->
                    declarations(event.getDeclarationAnswered().getSite())
                            .onAnswered(event.getDeclarationAnswered(), event.getAtUs());
                case LEDGER -> ledgers.put(event.getLedger().getSite(), event);
                case NETWORK -> {
                    allowBases(event.getNetwork());
                    laterCatalogs.put(event.getAtUs(), new Catalog(event.getNetwork()));
                }
                default -> {}
            }
        }
    }

    public Set<Integer> sites() {
        return declarations.keySet();
    }

    public int faults() {
        return faults;
    }

    public int controllers() {
        return history.header().getControllers();
    }

    public double seconds(long atUs) {
        return (atUs - history.window().getStartUs()) / 1e6;
    }

    Catalog catalog() {
        return catalog;
    }

    Declarations declarations(int site) {
        return declarations.getOrDefault(site, new Declarations());
    }

    Outages outages(int site) {
        return outages.getOrDefault(site, new Outages());
    }

    @Nullable
    RunEvent ledger(int site) {
        return ledgers.get(site);
    }

    long catalogUntilUs() {
        return laterCatalogs.isEmpty() ? History.NEVER_US : laterCatalogs.firstKey();
    }

    /** The first catalog, and each that the operator had asked for by then. */
    Stream<Catalog> catalogsBy(long atUs) {
        return Stream.concat(Stream.of(catalog), laterCatalogs.headMap(atUs, true).values().stream());
    }

    private void allowBases(NetworkConfig network) {
        for (SiteConfig site : network.getSitesList()) {
            declarations(site.getId())
                    .allow((long) Math.ceil(site.getUplinkKbps() * site.getTvShare()), site.getUplinkKbps());
        }
    }

    private void addFault(FaultSpan span) {
        faults++;
        List<Integer> sites = span.hits(Fault.Target.CONTROLLER)
                ? List.copyOf(sites())
                : span.fault().getSitesList();
        sites.forEach(site -> outages(site).add(span));
    }
}
