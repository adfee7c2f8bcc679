package tv.tiercast.controller.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.chain.Steps;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.AgentFrame;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.vitals.NodeVitals;

class WireWeightTest {
    @Test
    void numbersWeighTheirBytes() throws IOException {
        ByteString states = FromSite.newBuilder()
                .setLinkStates(LinkStates.newBuilder().addAllViewer(Collections.nCopies(1_000, 7L)))
                .build()
                .toByteString();
        assertThat(weigh(states)).isEqualTo(states.size());
    }

    @Test
    void emptyRowsAndUnknownFieldsWeighAsRealRows() throws IOException {
        assertThat(weigh(FromSite.newBuilder()
                        .setSummary(SiteSummary.newBuilder()
                                .addAllVitals(Collections.nCopies(999, NodeVitals.getDefaultInstance())))
                        .build()
                        .toByteString()))
                .isEqualTo(16_000);
        UnknownFieldSet.Builder unknown = UnknownFieldSet.newBuilder();
        IntStream.range(1_000, 2_000).forEach(number -> unknown.mergeVarintField(number, 0));
        assertThat(weigh(unknown.build().toByteString())).isEqualTo(16_000);
    }

    @Test
    void aMessageCannotBeChargedToAnotherSite() {
        ByteString twice = FromSite.newBuilder()
                .setSite(1)
                .build()
                .toByteString()
                .concat(FromSite.newBuilder().setSite(2).build().toByteString());
        assertThatThrownBy(() -> UnreadFrame.parse(twice)).hasMessageContaining("begin with its site");
    }

    @Test
    void aDamagedFrameIsRefusedOrReadsAsTheParserHasIt() throws IOException {
        AgentFrame.Builder sound =
                AgentFrame.newBuilder().setNowMs(5).setProtocol(1).addRevocations("gone");
        ChainStep step = Steps.of(SiteRecord.newBuilder()
                .addChanges(Change.newBuilder().setDevice("tv"))
                .build());
        sound.addMessagesBuilder().setSite(3).getAppendBuilder().addSteps(step.toByteString());
        sound.addMessagesBuilder()
                .getSummaryBuilder()
                .addUntold(9)
                .addVitalsBuilder()
                .setRole("agent");
        SplittableRandom random = new SplittableRandom(1);
        int read = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] frame = sound.build().toByteArray();
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            AgentFrame.Builder joined;
            try {
                UnreadFrame unread = UnreadFrame.of(frame);
                joined = AgentFrame.parseFrom(unread.rest()).toBuilder();
                for (ByteString message : unread.messages()) {
                    assertThat(weigh(message)).isGreaterThanOrEqualTo(message.size());
                    joined.addMessages(UnreadFrame.parse(message));
                }
            } catch (IOException refused) {
                continue;
            }
            assertThat(joined.build()).isEqualTo(AgentFrame.parseFrom(frame));
            read++;
        }
        assertThat(read).isBetween(2_000, 18_000);
    }

    private static int weigh(ByteString message) throws IOException {
        return WireWeight.of(message, FromSite.getDescriptor(), SiteTraffic.MAX_WEIGHT);
    }
}
