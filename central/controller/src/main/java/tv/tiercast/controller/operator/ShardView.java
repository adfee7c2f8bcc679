package tv.tiercast.controller.operator;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import tv.tiercast.core.lineup.Lineup;

/** What a {@link QueryHandler} may read of one shard. */
public interface ShardView {
    int shard();

    Lineup lineup();

    /** Its sites that are in the configuration, by rising number. */
    Collection<? extends SiteView> sites();

    /** The same, with those that have left the configuration. */
    default Collection<? extends SiteView> sitesEver() {
        return sites();
    }

    /** Whether its thread is short of CPU. */
    default boolean isBusy() {
        return false;
    }

    @Nullable
    SiteView site(int site);
}
