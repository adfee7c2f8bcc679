package tv.tiercast.controller.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.site.SiteHost;
import tv.tiercast.controller.site.SiteLog;
import tv.tiercast.controller.site.StoredSite;
import tv.tiercast.core.lineup.Lineup;

/**
 * The sites of one shard: those in the configuration, and any other that has a ledger. A site taken out of the
 * configuration keeps its ledger and its viewers, so that putting it back loses nothing.
 */
final class ShardSites implements ShardView {

    private final int shard;
    private final SiteHost host;
    private final Int2ObjectLinkedOpenHashMap<StoredSite> sites = new Int2ObjectLinkedOpenHashMap<>();
    private long configVersion = -1;
    private boolean busy;

    ShardSites(int shard, SiteHost host) {
        this.shard = shard;
        this.host = host;
    }

    /** Null for a site that is neither configured nor has a ledger. */
    @Nullable
    StoredSite find(int id) {
        followConfig();
        return sites.get(id);
    }

    /** For a committed record, which may come before the configuration that names its site. */
    StoredSite findOrCreate(int id) {
        StoredSite site = sites.get(id);
        if (site == null) {
            site = new StoredSite(new SiteLog(id), host);
            sites.put(id, site);
        }
        return site;
    }

    Collection<StoredSite> all() {
        followConfig();
        return sites.values();
    }

    /** Those that have been made so far. */
    Collection<StoredSite> known() {
        return sites.values();
    }

    void replaceAll(List<SiteLog> restored) {
        List<StoredSite> former = List.copyOf(sites.values());
        sites.clear();
        configVersion = -1;
        restored.stream().map(log -> new StoredSite(log, host)).forEach(site -> sites.put(site.id(), site));
        former.forEach(site -> findOrCreate(site.id()).inherit(site));
    }

    void setBusy(boolean busy) {
        this.busy = busy;
    }

    @Override
    public boolean isBusy() {
        return busy;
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
    public List<StoredSite> sites() {
        ClusterView fleet = host.node().fleet();
        return sitesEver().stream().filter(site -> fleet.hasSite(site.id())).toList();
    }

    @Override
    public List<StoredSite> sitesEver() {
        return all().stream().sorted(Comparator.comparingInt(StoredSite::id)).toList();
    }

    @Override
    public @Nullable StoredSite site(int id) {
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
