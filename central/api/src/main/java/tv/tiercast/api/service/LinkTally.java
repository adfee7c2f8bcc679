package tv.tiercast.api.service;

import tv.tiercast.core.ledger.LinkTree;

/** Counts viewers on every link of their ways. */
final class LinkTally {
    /** One kind of viewer. */
    static final class Count {
        private final LinkTree tree;
        private final int[] byLink;

        private Count(LinkTree tree) {
            this.tree = tree;
            byLink = new int[tree.size()];
        }

        void add(int lastLink) {
            for (int link = lastLink; link != LinkTree.UPLINK; link = tree.parent(link)) {
                byLink[link]++;
            }
        }

        int behind(int link) {
            return byLink[link];
        }
    }

    final Count viewers;
    final Count lowered;
    final Count parked;

    LinkTally(LinkTree tree) {
        viewers = new Count(tree);
        lowered = new Count(tree);
        parked = new Count(tree);
    }
}
