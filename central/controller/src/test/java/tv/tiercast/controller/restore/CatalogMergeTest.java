package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ticket.MasterKeys;

/** Applies networks, restores backups and hands catalogs back in any order, beside a model that forgets no ruling. */
class CatalogMergeTest {
    private static final NetworkConfig ALL = BuiltIn.network(5);

    /** @param rulings by channel, the step that last named it, or minus the step that removed it */
    private record State(Settings settings, Map<Integer, Integer> rulings) {}

    private long wallMs = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    @Test
    void theLatestRulingOnEachChannelStands() {
        IntStream.range(0, 500).forEach(this::play);
    }

    private void play(int seed) {
        Random random = new Random(seed);
        Settings first = SettingsEdits.first(network(1, 1), MasterKeys.generate(1, () -> 7), ByteString.EMPTY);
        State now = new State(first, Map.of(1, 1));
        List<State> past = new ArrayList<>(List.of(now));
        for (int step = 2; step < 16; step++) {
            State earlier = past.get(random.nextInt(past.size()));
            now = switch (random.nextInt(4)) {
                case 0 -> restored(earlier);
                case 1 -> handedBack(earlier, now);
                default -> applied(network(random.nextInt(1, 32), step), step, now);
            };
            past.add(now);
            check(now, seed);
        }
        Collections.shuffle(past, random);
        for (State kept : past) {
            now = handedBack(kept, now);
            check(now, seed);
        }
    }

    private static void check(State state, int seed) {
        assertThat(state.settings.getConfig().getChannelsList())
                .as("seed %d", seed)
                .containsExactlyInAnyOrderElementsOf(state.rulings.entrySet().stream()
                        .filter(ruling -> ruling.getValue() > 0)
                        .map(ruling -> channel(ruling.getKey(), ruling.getValue()))
                        .toList());
    }

    private State restored(State backup) {
        wallMs += 60_000;
        Offers none = new Offers(false, List.of(), Map.of(), List.of());
        return new State(none.addTo(Generations.restored(backup.settings), wallMs, () -> 7), backup.rulings);
    }

    private State handedBack(State kept, State now) {
        Map<Integer, Integer> rulings = new HashMap<>(now.rulings);
        kept.rulings.forEach((number, step) ->
                rulings.merge(number, step, (one, other) -> Math.abs(one) > Math.abs(other) ? one : other));
        Offers offer = new Offers(false, List.of(Seals.catalogOf(kept.settings)), Map.of(), List.of());
        return new State(offer.addTo(now.settings, wallMs, () -> 7), rulings);
    }

    private static State applied(NetworkConfig network, int step, State now) {
        Map<Integer, Integer> rulings = new HashMap<>(now.rulings);
        rulings.replaceAll((number, last) -> last > 0 ? -step : last);
        network.getChannelsList().forEach(channel -> rulings.put(channel.getNumber(), step));
        return new State(SettingsEdits.withConfig(now.settings, network), rulings);
    }

    private static NetworkConfig network(int channelBits, int step) {
        NetworkConfig.Builder network = ALL.toBuilder().clearChannels();
        IntStream.rangeClosed(1, ALL.getChannelsCount())
                .filter(number -> (channelBits >> (number - 1) & 1) == 1)
                .forEach(number -> network.addChannels(channel(number, step)));
        return network.build();
    }

    private static ChannelConfig channel(int number, int step) {
        return ALL.getChannels(number - 1).toBuilder()
                .setName(number + " as of " + step)
                .build();
    }
}
