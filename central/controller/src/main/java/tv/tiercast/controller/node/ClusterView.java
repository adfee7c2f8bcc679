package tv.tiercast.controller.node;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.operator.FormerVersions;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.SiteOverrides;
import tv.tiercast.controller.restore.Seals;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.CatalogContents;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.site.CatalogNotice;
import tv.tiercast.protocol.site.EarlierCatalog;
import tv.tiercast.protocol.site.SiteEntry;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.site.ViewerOverrides;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Directory;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.OperationFailedException;

/** One version of the directory, with its settings compiled. Immutable, so all loops share it. */
public final class ClusterView {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterView.class);

    private final Directory directory;
    private final StoredSettings read;
    private final Settings settings;
    private final Document catalog;
    private final CatalogNotice catalogNotice;
    private final Lineup lineup;
    private final Int2ObjectMap<SiteConfig> sites;
    private final Int2ObjectMap<SiteOverrides> overrides = new Int2ObjectOpenHashMap<>();
    private final Map<Integer, SiteOrigin> origins;
    private final DeclarationSeals seals;
    private final List<NetworkConfig> earlierConfigs;
    private final Map<Integer, List<Declaration>> restored;

    /** Reuses whatever has not changed since {@code previous}. */
    public ClusterView(Directory directory, @Nullable ClusterView previous) {
        this.directory = directory;
        this.read = previous != null && previous.settings.getRevision() == directory.settingsVersion()
                ? previous.read
                : parse(directory, previous == null ? StoredSettings.NONE : previous.read);
        Settings stored = read.settings().toBuilder()
                .setRevision(directory.settingsVersion())
                .build();
        if (previous != null && previous.lineup.version() == stored.getConfig().getVersion()) {
            this.lineup = previous.lineup;
            this.sites = previous.sites;
            this.catalog = previous.catalog;
        } else {
            this.lineup = compile(stored);
            this.sites = sitesBy(lineup.config().getSitesList());
            this.catalog = read.catalogOf(lineup.config());
        }
        this.settings = stored.toBuilder().setConfig(lineup.config()).build();
        this.catalogNotice = previous != null && Seals.sealSameCatalog(previous.settings, settings)
                ? previous.catalogNotice
                : noticeOf(settings, catalog);
        this.restored = previous != null
                ? previous.restored
                : settings.getRestoredDeclarationsList().stream()
                        .collect(groupingBy(
                                SiteDeclaration::getSite, mapping(SiteDeclaration::getDeclaration, toList())));
        this.earlierConfigs = FormerVersions.withEarlierConfigs(settings);
        this.seals = new DeclarationSeals(settings);
        settings.getOverridesList().forEach(site -> overrides.put(site.getSite(), site));
        this.origins = previous != null && previous.settings.getRevision() == settings.getRevision()
                ? previous.origins
                : new Int2ObjectOpenHashMap<>(SiteOrigins.of(settings));
    }

    private static Int2ObjectMap<SiteConfig> sitesBy(List<SiteConfig> list) {
        Int2ObjectMap<SiteConfig> byId = new Int2ObjectOpenHashMap<>(list.size());
        list.forEach(site -> byId.put(site.getId(), site));
        return byId;
    }

    private static CatalogNotice noticeOf(Settings settings, Document catalog) {
        CatalogNotice.Builder notice = CatalogContents.noticeOf(
                        settings.getConfig().getVersion(), catalog)
                .addAllSeals(Seals.catalogOf(settings).getSealsList())
                .setFounding(settings.getFounding());
        return (settings.hasRestoredFrom() ? notice.setRestoredFrom(settings.getRestoredFrom()) : notice).build();
    }

    public Directory directory() {
        return directory;
    }

    public Settings settings() {
        return settings;
    }

    public Lineup lineup() {
        return lineup;
    }

    public StoredSettings stored() {
        return read;
    }

    public CatalogNotice catalogNotice() {
        return catalogNotice;
    }

    /** The present catalog or a kept one. */
    public Optional<Document> catalogWith(ByteString digest) {
        return catalog.digest().equals(digest) ? Optional.of(catalog) : read.catalogWith(digest);
    }

    /** Names one of the earlier configurations to a site. */
    public EarlierCatalog nameOf(NetworkConfig earlier, int site) {
        return EarlierCatalog.newBuilder()
                .setDigest(read.catalogOf(earlier).digest())
                .setConfig(NetworkConfig.newBuilder()
                        .setVersion(earlier.getVersion())
                        .addAllSites(earlier.getSitesList().stream()
                                .filter(entry -> entry.getId() == site)
                                .toList()))
                .build();
    }

    public int shardOf(int site) {
        return Integer.remainderUnsigned(site, directory.shardCount());
    }

    public List<Integer> replicasOf(int shard) {
        return directory.shards().get(shard).replicas();
    }

    public boolean hasSite(int site) {
        return sites.containsKey(site);
    }

    public IntStream sitesOf(int shard) {
        return sites.keySet().intStream().filter(site -> shardOf(site) == shard).sorted();
    }

    public SiteTerms.Wanted wantedAt(int site) {
        return SiteTerms.Wanted.of(lineup, entryOf(site), earlierConfigs);
    }

    public SiteEntry entryOf(int site) {
        SiteEntry.Builder entry = SiteEntry.newBuilder()
                .setConfigVersion(lineup.version())
                .setParkingAllowedIn(settings.getParkingAllowedIn())
                .setGeneration(settings.getGeneration());
        return (hasSite(site) ? entry.setConfig(sites.get(site)) : entry).build();
    }

    public List<Declaration> restoredDeclarations(int site) {
        return restored.getOrDefault(site, List.of());
    }

    public DeclarationSeals seals() {
        return seals;
    }

    public long keysVersion(int site) {
        return SettingsEdits.keysVersion(settings, overridesOf(site));
    }

    public boolean hasSameKeysAs(ClusterView other) {
        return settings.getTicketKeysVersion() == other.settings.getTicketKeysVersion()
                && settings.getOverridesList().equals(other.settings.getOverridesList());
    }

    /** With the overrides, so that an agent can never check a ticket without them. */
    public SiteKeys keysOf(int site) {
        ViewerOverrides ruled = overridesOf(site).getOverrides();
        SiteKeys.Builder keys = MasterKeys.forSite(settings.getTicketKeysList(), keysVersion(site), site).toBuilder()
                .setOverrides(ruled)
                .addAllRevokedTokens(settings.getRevokedTokensList())
                .setSealed(Seals.of(settingsOf(site), ruled, settings));
        settings.getLostTicketKeysList().forEach(id -> keys.addKeysBuilder().setId(id));
        return keys.build();
    }

    /** What the site is given to keep. */
    public SiteSettings settingsOf(int site) {
        SiteSettings.Builder kept = SiteSettings.newBuilder()
                .setSite(site)
                .setFounding(settings.getFounding())
                .setKeysVersion(keysVersion(site))
                .setConfigVersion(originOf(site).getConfigVersion())
                .setOverridesVersion(overridesOf(site).getVersion())
                .setTokenMarks(settings.getLostTokenMarks() + settings.getRevokedTokensCount())
                .addAllNumbered(overridesOf(site).getNumberedList())
                .setStopped(overridesOf(site).getOverrides().getStopped())
                .addAllTicketKeys(SettingsEdits.ticketKeyIds(settings));
        settings.getRetiredTicketKeysList().forEach(key -> kept.addRetiredTicketKeys(key.getId()));
        return (hasSite(site) ? kept.setConfig(sites.get(site)) : kept).build();
    }

    public SiteOrigin originOf(int site) {
        return origins.getOrDefault(site, SiteOrigin.getDefaultInstance());
    }

    private SiteOverrides overridesOf(int site) {
        return overrides.getOrDefault(site, SiteOverrides.getDefaultInstance());
    }

    /**
     * Releases up to 0.4.0 could commit a configuration that does not compile, and never answered that call. The one before
     * it then runs under its number, on every controller alike, and the next change of the settings saves that.
     */
    private static Lineup compile(Settings stored) {
        try {
            return Lineup.of(stored.getConfig());
        } catch (BadInputException e) {
            if (stored.getEarlierConfigsCount() == 0) {
                throw e;
            }
            long version = stored.getConfig().getVersion();
            NetworkConfig earlier = stored.getEarlierConfigs(0);
            LOG.error(
                    "Version {} of the configuration cannot run, so it now has the contents of version {}: {}",
                    version,
                    earlier.getVersion(),
                    e.getMessage());
            return Lineup.of(earlier.toBuilder().setVersion(version).build());
        }
    }

    private static StoredSettings parse(Directory directory, StoredSettings previous) {
        try {
            return previous.read(directory.settings());
        } catch (IOException e) {
            throw new OperationFailedException("the cluster's settings are in an unknown format", e);
        }
    }
}
