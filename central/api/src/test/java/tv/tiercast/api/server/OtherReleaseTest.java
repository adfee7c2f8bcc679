package tv.tiercast.api.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.SiteProtocol;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.Question;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Redialer;
import tv.tiercast.runtime.Release;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.real.RealPlatform;

/** A preview is worked out by the controller's planner, and carried out by the agent's. */
class OtherReleaseTest {
    @Test
    void aPreviewNamesTheSitesWhoseAgentIsOfAnotherRelease(@TempDir Path folder) throws Exception {
        NetworkConfig.Builder network = BuiltIn.network(2).toBuilder();
        IntStream.range(0, 3)
                .forEach(id -> network.addSitesBuilder()
                        .setId(id)
                        .setUplinkKbps(1_000_000)
                        .setTvShare(1));
        try (ThreeControllers cluster = new ThreeControllers(folder, Address.LOOPBACK, network.build());
                OperatorClient client = new OperatorClient(cluster.profile());
                RealPlatform agent = RealPlatform.start(
                        Credentials.load(cluster.keys.enrolForOneRun(Identity.Role.AGENT, "agent", SiteSet.ALL)))) {
            Loop loop = agent.newLoop("lane");
            cluster.members.forEach(
                    member -> new Redialer(agent.network(), member.siteAddress(), loop, 1_000, new TwoSites()));
            ThreeControllers.await(
                    () -> client.call(Endpoints.STATUS).getTotals().getSitesConnected() == 2);
            WhatIfRequest.Builder cut = WhatIfRequest.newBuilder();
            cut.addBudgetsBuilder().setSites("all").setKbps(1000);

            ThreeControllers.await(() -> !client.call(Endpoints.WHAT_IF, cut.build())
                    .getOtherRelease()
                    .isEmpty());
            assertThat(client.call(Endpoints.WHAT_IF, cut.build()).getOtherRelease())
                    .isEqualTo("1");
            cut.getBudgetsBuilder(0).setSites("0,2");
            assertThat(client.call(Endpoints.WHAT_IF, cut.build()).getOtherRelease())
                    .isEmpty();
        }
    }

    /** Claims sites 0 and 1, whose forwarders are both old. Only the agent of site 1 is of another release. */
    private static final class TwoSites implements LinkHandler {
        @Override
        public void onOpen(Link link) {
            link.loop().every(200, MILLISECONDS, () -> speak(link));
        }

        @Override
        public void onFrame(Link link, byte[] frame) {}

        private static void speak(Link link) {
            AgentFrame.Builder answer = AgentFrame.newBuilder()
                    .setProtocol(SiteProtocol.VERSION)
                    .setQuestion(Question.getDefaultInstance());
            for (int site = 0; site < 2; site++) {
                SiteSummary.Builder summary = answer.addMessagesBuilder()
                        .setSite(site)
                        .setClockId(1)
                        .setAttach(Attach.newBuilder().setViewerAddress("127.0.0.1:1"))
                        .setClaim(SiteClaim.getDefaultInstance())
                        .getSummaryBuilder();
                summary.addVitalsBuilder().setRole("agent").setVersion(site == 0 ? Release.VERSION : "9.9.9");
                summary.addVitalsBuilder().setRole("forwarder").setVersion("0.5.0");
            }
            link.send(answer.build().toByteArray());
        }

        @Override
        public void onClose(Link link) {}
    }
}
