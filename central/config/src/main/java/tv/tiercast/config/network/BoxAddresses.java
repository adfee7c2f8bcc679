package tv.tiercast.config.network;

import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tv.tiercast.config.table.Headings;
import tv.tiercast.config.table.Table;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.runtime.BadInputException;

/** The addresses that set-top boxes join, from their M3U list or from a table. A channel may have several. */
public final class BoxAddresses {
    private static final Headings HEADINGS = new Headings(List.of("number", "address"), List.of("channel"));

    private final Map<Integer, BoxAddress> byGroup = new LinkedHashMap<>();

    private BoxAddresses() {}

    /** By IPv4 group, which is all that a box names when it joins. */
    public static Map<Integer, BoxAddress> read(Path file, Consumer<String> warnings) {
        BoxAddresses found = new BoxAddresses();
        if (ChannelList.isOne(file)) {
            ChannelList list = new ChannelList(file, List.of(), List.of(), warnings);
            list.numbered()
                    .forEach((entry, number) -> found.add(
                            BoxAddress.parse(number, entry.name(), entry.address()),
                            problem -> list.error(entry.line(), problem)));
        } else {
            Table.open(file, HEADINGS, warnings).forEach(row -> {
                int number = row.integer("number", 1, Ledger.MAX_CHANNEL);
                String name = row.text("channel", "channel " + number);
                found.add(row.parse("address", text -> BoxAddress.parse(number, name, text)), row::error);
            });
        }
        if (found.byGroup.isEmpty()) {
            throw BadInputException.at(file, 1, "it lists no multicast channel");
        }
        return Collections.unmodifiableMap(found.byGroup);
    }

    private void add(BoxAddress next, Function<String, BadInputException> error) {
        int group = next.address().group();
        if (group >>> 8 == 0xE00000) {
            throw error.apply("224.0.0.x is kept for a network's own protocols");
        }
        BoxAddress other = byGroup.putIfAbsent(group, next);
        if (other != null && !next.isServedLike(other)) {
            throw error.apply(GroupAddress.formatSource(group) + " is already the group of channel " + other.channel()
                    + ", and a relay tells channels apart by their groups alone, not by sources or UDP ports");
        }
    }
}
