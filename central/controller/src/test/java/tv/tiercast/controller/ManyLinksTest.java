package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.simulator.Machine;

class ManyLinksTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aCertificateHasOnlySoManyLinksAtOnceAndTakesNobodyElses() {
        Machine hoarder = LinkedAgent.machineIn(cluster.world, SiteSet.parse("0"));

        assertThat(servedOfAHundred(hoarder)).isEqualTo(72);
        assertThat(cluster.audience(1, 1).links).containsKey(0);

        hoarder.kill();
        cluster.run(11_000);
        assertThat(servedOfAHundred(hoarder)).isEqualTo(72);
    }

    private int servedOfAHundred(Machine machine) {
        Set<Link> served = new HashSet<>();
        LinkHandler counter = new LinkHandler() {
            @Override
            public void onOpen(Link link) {}

            @Override
            public void onFrame(Link link, byte[] frame) {
                served.add(link);
            }

            @Override
            public void onClose(Link link) {
                served.remove(link);
            }
        };
        Platform platform = machine.boot();
        Loop loop = platform.newLoop("lane");
        for (int i = 0; i < 100; i++) {
            new Redialer(platform.network(), TestCluster.member(0).siteAddress(), loop, 60_000, counter);
        }
        cluster.run(3_000);
        return served.size();
    }
}
