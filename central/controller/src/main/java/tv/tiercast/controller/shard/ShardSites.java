package tv.tiercast.controller.shard;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.site.Formats;
import tv.tiercast.controller.site.ReplicatedSite;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.core.lineup.Lineup;

/**
 * The sites of one shard: those in the configuration, and any other that has a ledger. A site taken out of the
 * configuration keeps its ledger and its viewers, so that putting it back loses nothing.
 */
final class ShardSites implements ShardView {
    private static final int MAX_COPIED_VIEWERS = 10_000;

    private final int shard;
    private final SiteHost host;
    private final Int2ObjectLinkedOpenHashMap<ReplicatedSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    private long configVersion = -1;

    ShardSites(int shard, SiteHost host) {
        this.shard = shard;
        this.host = host;
    }

    /** Null for a site that is neither configured nor has a ledger. */
    @Nullable
    ReplicatedSite find(int id) {
        followConfig();
        return sites.get(id);
    }

    /** For a committed record, which may come before the configuration that names its site. */
    ReplicatedSite findOrCreate(int id) {
        ReplicatedSite site = sites.get(id);
        if (site == null) {
            site = new ReplicatedSite(new SiteLog(id), host);
            sites.put(id, site);
        }
        return site;
    }

    Collection<ReplicatedSite> all() {
        followConfig();
        return sites.values();
    }

    /** The nth of the sites that have viewers, counting round. Very large ones are left out. */
    Optional<ReplicatedSite> withViewers(int number) {
        List<ReplicatedSite> found = all().stream()
                .filter(site -> site.ledger().size() > 0 && site.ledger().size() <= MAX_COPIED_VIEWERS)
                .toList();
        return found.isEmpty() ? Optional.empty() : Optional.of(found.get(number % found.size()));
    }

    List<Supplier<ByteString>> capture() {
        return sites.values().stream()
                .map(ReplicatedSite::log)
                .filter(log -> log.ledger().version() > 0)
                .<Supplier<ByteString>>map(log -> log::encode)
                .toList();
    }

    /** Each step decodes a site, and the last puts them all in place, after {@code beginTurn}. */
    List<Runnable> restore(List<ByteString> chunks, Runnable beginTurn) {
        List<SiteLog> logs = new ArrayList<>();
        List<Runnable> steps = new ArrayList<>();
        chunks.forEach(chunk -> steps.add(() ->
                logs.add(new SiteLog(Formats.image(chunk), host.node().wallMs().getAsLong()))));
        steps.add(() -> {
            beginTurn.run();
            sites.clear();
            configVersion = -1;
            logs.forEach(log -> sites.put(log.ledger().site(), new ReplicatedSite(log, host)));
        });
        return steps;
    }

    @Override
    public int shard() {
        return shard;
    }

    @Override
    public Lineup lineup() {
        return host.node().fleet().lineup();
    }

    @Override
    public List<ReplicatedSite> sites() {
        ClusterView fleet = host.node().fleet();
        return sitesEver().stream().filter(site -> fleet.hasSite(site.id())).toList();
    }

    @Override
    public List<ReplicatedSite> sitesEver() {
        return all().stream()
                .sorted(Comparator.comparingInt(ReplicatedSite::id))
                .toList();
    }

    @Override
    public @Nullable ReplicatedSite site(int id) {
        return host.node().fleet().hasSite(id) ? find(id) : null;
    }

    private void followConfig() {
        ClusterView fleet = host.node().fleet();
        if (configVersion != fleet.lineup().version()) {
            configVersion = fleet.lineup().version();
            fleet.sitesOf(shard).forEach(this::findOrCreate);
        }
    }
}
