package tv.tiercast.controller.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.site.HostedSite;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.core.lineup.Lineup;

/**
 * The sites of one shard: those in the configuration, and any other that has a ledger. A site taken out of the
 * configuration keeps its ledger and its viewers, so that putting it back loses nothing.
 */
final class ShardSites<S extends HostedSite> implements ShardView {

    private final int shard;
    private final SiteHost host;
    private final IntFunction<S> newSite;
    private final Int2ObjectLinkedOpenHashMap<S> sites = new Int2ObjectLinkedOpenHashMap<>();
    private long configVersion = -1;

    ShardSites(int shard, SiteHost host, IntFunction<S> newSite) {
        this.newSite = newSite;
        this.shard = shard;
        this.host = host;
    }

    /** Null for a site that is neither configured nor has a ledger. */
    @Nullable
    S find(int id) {
        followConfig();
        return sites.get(id);
    }

    /** For a committed record, which may come before the configuration that names its site. */
    S findOrCreate(int id) {
        S site = sites.get(id);
        if (site == null) {
            site = newSite.apply(id);
            sites.put(id, site);
        }
        return site;
    }

    Collection<S> all() {
        followConfig();
        return sites.values();
    }

    /** Those that have been made so far. */
    Collection<S> known() {
        return sites.values();
    }

    void replaceAll(List<S> restored) {
        sites.clear();
        configVersion = -1;
        restored.forEach(site -> sites.put(site.id(), site));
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
    public List<S> sites() {
        ClusterView fleet = host.node().fleet();
        return sitesEver().stream().filter(site -> fleet.hasSite(site.id())).toList();
    }

    @Override
    public List<S> sitesEver() {
        return all().stream().sorted(Comparator.comparingInt(HostedSite::id)).toList();
    }

    @Override
    public @Nullable S site(int id) {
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
