package tv.tiercast.core.plan;

import java.util.Arrays;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;

/** Lineups whose plans can be worked out by hand. */
public final class SmallLineups {
    private SmallLineups() {}

    /** A tablet plays only the upper tier, and a TV both. */
    static Lineup twoCodecs(int maxGroups, int channels) {
        int[][] ladders = new int[channels][];
        Arrays.fill(ladders, new int[] {600, 900});
        NetworkConfig.Builder network = lineup(maxGroups, ladders).config().toBuilder();
        network.getChannelsBuilderList()
                .forEach(channel -> channel.getTiersBuilder(1).setCodec("h264"));
        network.getDevicesBuilder(1).addCodecs("h264");
        return Lineup.of(network.build());
    }

    /** Each ladder's scores rise with its rates, from 2 to 4.3. */
    public static Lineup lineup(int maxGroups, int[]... ladders) {
        NetworkConfig.Builder network = BuiltIn.network(0).toBuilder();
        network.getPolicyBuilder().setMaxGroups(maxGroups);
        for (int[] rates : ladders) {
            int number = network.getChannelsCount() + 1;
            ChannelConfig.Builder channel = network.addChannelsBuilder()
                    .setNumber(number)
                    .setName("ch" + number)
                    .setComplexity(1);
            for (int tier = 0; tier < rates.length; tier++) {
                double share = (double) (rates[tier] - rates[0]) / (rates[rates.length - 1] - rates[0]);
                channel.addTiersBuilder()
                        .setKbps(rates[tier])
                        .setHeight(720)
                        .setFps(25)
                        .setCodec("hevc")
                        .setAddress(BuiltIn.address(number, tier))
                        .putScores("tv", 2 + 2.3 * share);
            }
        }
        return Lineup.of(network.build());
    }
}
