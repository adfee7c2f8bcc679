package tv.tiercast.core.chain;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import tv.tiercast.protocol.chain.BrokenRule;

/** The steps that a replica has stored and that are not known to be delivered, with the facts that each leads to. */
final class StoredTail {
    record Link(StoredStep step, SiteFacts facts) {}

    private final List<Link> links = new ArrayList<>(2);
    private SiteFacts delivered;
    private SiteFacts end;
    private int bytes;

    StoredTail(SiteFacts delivered) {
        this.delivered = delivered;
        this.end = delivered;
    }

    SiteFacts delivered() {
        return delivered;
    }

    SiteFacts end() {
        return end;
    }

    List<StoredStep> steps() {
        return Lists.transform(links, Link::step);
    }

    int size() {
        return links.size();
    }

    int bytes() {
        return bytes;
    }

    /** As {@link Chain#isInReach}, so that a rebuild can follow all that is stored. */
    boolean isInReach(long version) {
        if (version == delivered.version() || version == end().version()) {
            return true;
        }
        int count = countThrough(version);
        return count > 0 && bytesOfFirst(count) <= Chain.NEAR_BYTES;
    }

    /** An opening follows what is delivered. */
    SiteFacts parentOf(StoredStep step) {
        long parent = step.isOpening() ? delivered.version() : step.parent();
        if (!isInReach(parent)) {
            throw new BrokenRuleException(BrokenRule.UNKNOWN_PARENT, "version " + parent + " is not kept");
        }
        return parent == delivered.version() ? delivered : links.get(countThrough(parent) - 1).facts;
    }

    /** Drops all that follows the step's parent, and adds the step. */
    void add(StoredStep step, SiteFacts facts) {
        int kept = step.isOpening() ? 0 : countThrough(step.parent());
        if (kept < links.size()) {
            links.subList(kept, links.size()).clear();
            bytes = bytesOfFirst(kept);
        }
        links.add(new Link(step, facts));
        end = facts;
        bytes += step.uncountedBytes();
    }

    /** Takes the first step as delivered. */
    StoredStep advance() {
        Link first = links.remove(0);
        delivered = first.facts;
        bytes -= first.step.uncountedBytes();
        return first.step;
    }

    /** How many steps lead to this version; 0 if it is not in the tail. */
    int countThrough(long version) {
        int count = version > delivered.version() ? links.size() : 0;
        while (count > 0 && links.get(count - 1).facts.version() != version) {
            count--;
        }
        return count;
    }

    private int bytesOfFirst(int steps) {
        return links.subList(0, steps).stream()
                .mapToInt(link -> link.step.uncountedBytes())
                .sum();
    }
}
