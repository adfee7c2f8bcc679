package tv.tiercast.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.checker.Story.holds;
import static tv.tiercast.protocol.ledger.Reason.CONSOLIDATION;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;

/** Each channel also has 800 kbit/s of H.264, which scores below its 400 and is the lowest tier that a tablet plays. */
class ScoresOutOfOrderTest {
    @Test
    void aMoveToACheaperTierThatScoresHigherIsARaiseAndMayWaitForTheRest() {
        assertThat(story(4).measures(4, 50_000)
                        .joins(4, 1, 800)
                        .at(8)
                        .delivers(holds(4, 1, 400, CONSOLIDATION))
                        .findings())
                .isEmpty();
    }

    @Test
    void aMoveToADearerTierThatScoresLowerIsALowering() {
        assertThat(story(4).measures(4, 1_200)
                        .joins(4, 1, 400)
                        .at(8)
                        .delivers(holds(4, 1, 800, CONSOLIDATION))
                        .findings())
                .singleElement()
                .asString()
                .contains("lowered from 400", "could have had 400");
    }

    /** The premium viewer's 4,500 fits in 5,300 only if the basic TV and the basic tablet share their channel's 800. */
    @ParameterizedTest
    @CsvSource({"1, 5300, true", "4, 5300, true", "4, 5299, false"})
    void aClaimThatFitsOnceLowerPrioritiesShareAGroupExcusesARefusal(int maxGroups, int budgetKbps, boolean excused) {
        Story story = story(maxGroups)
                .budget(budgetKbps)
                .measures(2, 50_000)
                .joins(2, 1, 1_500)
                .joins(4, 2, 1_500);
        story.device = "tablet";
        story.joins(14, 2, 1_500).at(8);
        story.device = "tv";
        assertThat(story.refuses(24, 3).broken()).isEqualTo(excused ? List.of() : List.of("priority"));
    }

    private static Story story(int maxGroups) {
        Story story = new Story().at(1);
        NetworkConfig.Builder network = story.header.getNetworkBuilder();
        network.getPolicyBuilder().setMaxGroups(maxGroups);
        network.addDevices(DeviceConfig.newBuilder().setName("tablet").addCodecs("h264"));
        for (ChannelConfig.Builder channel : network.getChannelsBuilderList()) {
            channel.addTiers(1, TierConfig.newBuilder().setKbps(800).putScores("tv", 1.9));
            for (TierConfig.Builder tier : channel.getTiersBuilderList()) {
                tier.setHeight(720)
                        .setCodec(tier.getKbps() == 400 ? "hevc" : "h264")
                        .putScores("tablet", tier.getScoresOrThrow("tv"));
            }
        }
        return story;
    }
}
