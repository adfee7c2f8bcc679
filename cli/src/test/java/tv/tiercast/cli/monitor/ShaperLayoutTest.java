package tv.tiercast.cli.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.linux.TrafficControl.NO_RATE;
import static tv.tiercast.forwarder.linux.TrafficControl.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tv.tiercast.cli.monitor.ShaperLayout.Range;
import tv.tiercast.forwarder.linux.TrafficControl;
import tv.tiercast.forwarder.linux.TrafficControl.Fate;
import tv.tiercast.forwarder.linux.TrafficControl.Filter;
import tv.tiercast.forwarder.linux.TrafficControl.HtbClass;
import tv.tiercast.forwarder.linux.TrafficControl.Qdisc;

class ShaperLayoutTest {
    private static final int UPLINK = 1;
    private static final int IFB = 2;

    private final List<Qdisc> qdiscs = new ArrayList<>();
    private final List<HtbClass> classes = new ArrayList<>();
    private final List<Filter> ingress = new ArrayList<>();

    @Test
    void nestedShapersGiveTheLowestAndNotTheSum() {
        qdiscs.add(new Qdisc("tbf", 0x1_0000, ROOT, 10_000, 0));
        qdiscs.add(new Qdisc("htb", 0x2_0000, 0x1_0001, NO_RATE, 0x2_0001));
        classes.add(new HtbClass(0x2_0001, ROOT, 10_000, 10_000));

        assertThat(layout(0).outgoing()).isEqualTo(Range.of(10_000));
        assertThat(layout(0).incoming()).isEqualTo(Range.UNSHAPED);
    }

    @Test
    void classesThatMayAllBorrowEverythingNeedNoName() {
        qdiscs.add(new Qdisc("htb", 0x1_0000, ROOT, NO_RATE, 0x1_0020));
        classes.add(new HtbClass(0x1_0001, ROOT, 50_000, 90_000));
        classes.add(new HtbClass(0x1_0010, 0x1_0001, 30_000, 90_000));
        classes.add(new HtbClass(0x1_0020, 0x1_0001, 20_000, 50_000));

        assertThat(layout(0).outgoing()).isEqualTo(Range.of(50_000));
    }

    @Test
    void aNamedClassIsFoundBelowOtherQdiscs() {
        qdiscs.add(new Qdisc("prio", 0x1_0000, ROOT, NO_RATE, 0));
        qdiscs.add(new Qdisc("htb", 0x2_0000, 0x1_0002, NO_RATE, 0x2_0000));
        classes.add(new HtbClass(0x2_0010, ROOT, 30_000, 30_000));

        assertThat(layout(0).outgoing()).isEqualTo(new Range(30_000, NO_RATE));
        assertThat(layout(0x2_0010).outgoing()).isEqualTo(Range.of(30_000));
    }

    @Test
    void plainQueuesSetNoLimitAndAnUnknownShaperIsNotGuessed() {
        qdiscs.add(new Qdisc("mq", 0, ROOT, NO_RATE, 0));
        qdiscs.add(new Qdisc("fq_codel", 0, 1, NO_RATE, 0));
        assertThat(layout(0).outgoing()).isEqualTo(Range.UNSHAPED);

        qdiscs.add(new Qdisc("hfsc", 0x2_0000, 2, NO_RATE, 0));
        assertThat(layout(0).outgoing()).isEqualTo(Range.UNKNOWN);
    }

    @Test
    void whatComesInPassesPolicersAndRedirects() {
        ingress.add(new Filter(true, NO_RATE, Fate.CONTINUES, 0));
        ingress.add(new Filter(true, 200_000, Fate.REDIRECTED, IFB));
        assertThat(layout(0).incoming()).isEqualTo(Range.of(100_000));

        ingress.add(0, new Filter(false, 1_000, Fate.PASSES, 0));
        assertThat(layout(0).incoming()).isEqualTo(new Range(1_000, 100_000));
    }

    @Test
    void aFilterWithoutAnActionLetsVideoPastTheShaper() {
        ingress.add(new Filter(false, NO_RATE, Fate.PASSES, 0));
        ingress.add(new Filter(true, NO_RATE, Fate.REDIRECTED, IFB));
        assertThat(layout(0).incoming()).isEqualTo(new Range(100_000, NO_RATE));

        ingress.set(0, new Filter(true, NO_RATE, Fate.PASSES, 0));
        assertThat(layout(0).incoming()).isEqualTo(Range.UNSHAPED);
    }

    @Test
    void aFirewallAmongTheFiltersIsNoLimitUnlessItDropsEverything() {
        ingress.add(new Filter(false, NO_RATE, Fate.DROPPED, 0));
        ingress.add(new Filter(false, NO_RATE, Fate.REDIRECTED, IFB));
        ingress.add(new Filter(true, NO_RATE, Fate.DROPPED, 0));
        assertThat(layout(0).incoming()).isEqualTo(Range.of(100_000));

        ingress.remove(1);
        assertThat(layout(0).incoming()).isEqualTo(Range.of(0));
    }

    @Test
    void aPolicerThatSaysContinueCountsWithTheShaperBehindIt() {
        ingress.add(new Filter(true, 200_000, Fate.CONTINUES, 0));
        ingress.add(new Filter(true, NO_RATE, Fate.REDIRECTED, IFB));
        assertThat(layout(0).incoming()).isEqualTo(Range.of(100_000));
    }

    private ShaperLayout layout(int tvClass) {
        TrafficControl kernel = new TrafficControl() {
            @Override
            public boolean isUp(int index) {
                return true;
            }

            @Override
            public List<Qdisc> qdiscs(int index) {
                return index == UPLINK ? qdiscs : List.of(new Qdisc("cake", 0x1_0000, ROOT, 100_000, 0));
            }

            @Override
            public List<HtbClass> htbClasses(int index) {
                return index == UPLINK ? classes : List.of();
            }

            @Override
            public List<Filter> filters(int index, int parent) {
                return index == UPLINK && parent == INGRESS ? ingress : List.of();
            }
        };
        return new ShaperLayout(kernel, UPLINK, tvClass);
    }
}
