package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.config.network.AddressPlan;
import tv.tiercast.config.network.NetworkCheck;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.ticket.MasterKeys;

/** Whatever networks are applied, lost and handed back, an operator could have applied the result. */
class JoinedNetworkTest {
    private static final NetworkConfig MODEL = BuiltIn.network(3);

    private long wallMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    @Test
    void everyJoinIsAValidNetwork() {
        IntStream.range(0, 500).forEach(this::play);
    }

    private void play(int seed) {
        Random random = new Random(seed);
        Settings now = SettingsEdits.first(network(random), MasterKeys.generate(1, () -> 7), ByteString.EMPTY);
        List<Settings> past = new ArrayList<>(List.of(now));
        for (int step = 0; step < 20; step++) {
            Settings earlier = past.get(random.nextInt(past.size()));
            int site = random.nextInt(3);
            wallMs += 60_000;
            now = switch (random.nextInt(8)) {
                case 0 -> add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(earlier));
                case 1, 2 -> add(new Offers(false, List.of(Seals.catalogOf(earlier)), Map.of(), List.of()), now);
                case 3, 4 -> {
                    ClusterView view = OffersTest.view(earlier);
                    yield add(new Offers(false, List.of(), Map.of(site, view.keysOf(site)), List.of()), now);
                }
                default -> SettingsEdits.withConfig(now, network(random));
            };
            past.add(now);
            check(now.getConfig(), seed);
        }
    }

    private Settings add(Offers offers, Settings settings) {
        return offers.addTo(settings, wallMs, () -> 7);
    }

    private static void check(NetworkConfig network, int seed) {
        assertThatCode(() -> {
                    NetworkCheck.check(network);
                    AddressPlan.check(network);
                })
                .as("seed %d", seed)
                .doesNotThrowAnyException();
    }

    /** Its numbers, names and groups are drawn from so few that two networks mostly clash. */
    private static NetworkConfig network(Random random) {
        NetworkConfig.Builder network =
                MODEL.toBuilder().clearSites().clearDevices().clearChannels();
        List<Integer> names = shuffled(random);
        for (int site : some(random)) {
            network.addSitesBuilder()
                    .setId(site)
                    .setName("s" + names.get(site))
                    .setUplinkKbps(5_000)
                    .setTvShare(1);
        }
        some(random)
                .forEach(device ->
                        network.addDevices(MODEL.getDevices(0).toBuilder().setName("d" + device)));
        List<Integer> groups = shuffled(random);
        for (int index : some(random)) {
            ChannelConfig.Builder channel = MODEL.getChannels(groups.get(index)).toBuilder()
                    .setNumber(index + 1)
                    .setName("c" + names.get(index));
            boolean needsScores = random.nextBoolean();
            for (TierConfig.Builder tier : channel.getTiersBuilderList()) {
                tier.clearScores().setCodec(needsScores ? "mpeg2" : "h264");
                network.getDevicesList().forEach(device -> tier.putScores(device.getName(), 3));
            }
            network.addChannels(channel);
        }
        return network.build();
    }

    private static List<Integer> some(Random random) {
        return shuffled(random).subList(0, random.nextInt(1, 4));
    }

    private static List<Integer> shuffled(Random random) {
        List<Integer> all = new ArrayList<>(List.of(0, 1, 2));
        Collections.shuffle(all, random);
        return all;
    }
}
