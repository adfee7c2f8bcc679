package tv.tiercast.controller.restore;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.ticket.MasterKeys;

/**
 * What sites know of ticket keys. A key that was retired stays so. No site has a master key, so one that the controllers
 * have lost signs no more tickets, but those that it has signed work until it is retired.
 */
final class KeptTicketKeys {
    private final Set<Integer> made = new TreeSet<>();
    private final Set<Integer> retired = new TreeSet<>();

    void add(SiteSettings kept, Settings settings) {
        made.addAll(kept.getTicketKeysList());
        retired.addAll(kept.getRetiredTicketKeysList());
        settings.getTicketKeysList().stream()
                .map(TicketKey::getId)
                .filter(id -> isRetiredAt(kept, id))
                .forEach(retired::add);
    }

    /** Release 0.4.0 notes no retirement. But a site that has a later key once had the earlier ones too. */
    static boolean isRetiredAt(SiteSettings kept, int id) {
        return !kept.getTicketKeysList().contains(id)
                && kept.getTicketKeysList().stream().anyMatch(other -> other > id);
    }

    Settings addTo(Settings settings, LongSupplier random) {
        List<Integer> working = SettingsEdits.ticketKeyIds(settings);
        TreeSet<Integer> known = new TreeSet<>(working);
        settings.getRetiredTicketKeysList().forEach(key -> known.add(key.getId()));
        // A key from before all that we remember was retired long ago.
        // One that is retired is noted all the same, as a site that was away may still name it as working.
        List<Integer> lost = Sets.union(made, retired).stream()
                .filter(id -> id > known.first() && !known.contains(id))
                .filter(id -> !retired.contains(id) || SettingsEdits.wouldRememberRetired(settings, id))
                .toList();
        List<Integer> ended = Stream.concat(working.stream(), lost.stream())
                .filter(retired::contains)
                .toList();
        if (lost.isEmpty() && ended.isEmpty()) {
            return settings;
        }
        Settings next = settings.toBuilder().addAllLostTicketKeys(lost).build();
        List<TicketKey> masters = new ArrayList<>(next.getTicketKeysList());
        masters.removeIf(key -> retired.contains(key.getId()));
        // The operator has rotated away from any key that is older than a lost one.
        if (masters.isEmpty()
                || lost.stream()
                        .anyMatch(id -> !retired.contains(id)
                                && id > MasterKeys.newest(masters).getId())) {
            masters.add(MasterKeys.generate(SettingsEdits.nextTicketKeyId(next), random));
        }
        for (int id : ended) {
            next = next.getLostTicketKeysList().contains(id) ? SettingsEdits.withoutLostKey(next, id) : next;
        }
        next = SettingsEdits.withTicketKeys(next, masters);
        String detail = "as the sites had them: the keys are now " + SettingsEdits.ticketKeyIds(next)
                + (ended.isEmpty() ? "" : ", and " + ended + " are retired again");
        return HandBack.note(next.toBuilder(), "ticket-key " + (ended.isEmpty() ? "add" : "retire"), detail, 0)
                .build();
    }
}
