package tv.tiercast.api.service;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.controller.operator.Settings;

/** What an entry of the audit trail looks like, and which entries are kept. */
final class AuditEntries {
    /** Of each {@link Topic}. */
    static final int KEPT = 500;

    /** In place of a token's name, for what nobody is known to have asked. */
    static final String NOBODY = "(cluster)";

    static final String PRIORITY = "priority";
    static final String ENROLMENT = "enrolment";
    static final String PORTS = "ports";
    static final String ENROLMENT_TOKENS = "enrolment tokens";

    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_DETAIL_CHARS = 300;

    /** Programs change budgets, priorities and ports and enrol machines, however often, so each can push out only its own kind. */
    private enum Topic {
        BUDGETS,
        PRIORITIES,
        ENROLMENTS,
        UPLOADS,
        INVITATIONS,
        OTHER;

        static Topic of(AuditEntry entry) {
            if (entry.getCall() != 0) {
                return BUDGETS;
            }
            return switch (entry.getAction()) {
                case PRIORITY -> PRIORITIES;
                case ENROLMENT -> ENROLMENTS;
                case PORTS -> UPLOADS;
                case ENROLMENT_TOKENS -> INVITATIONS;
                default -> OTHER;
            };
        }
    }

    private AuditEntries() {}

    static AuditEntry of(long wallMs, String who, String action, String detail) {
        String oneLine = detail.replaceAll("\\p{Cc}", " ");
        return AuditEntry.newBuilder()
                .setWallMs(wallMs)
                .setWho(who)
                .setAction(action)
                .setDetail(
                        oneLine.length() <= MAX_DETAIL_CHARS ? oneLine : oneLine.substring(0, MAX_DETAIL_CHARS) + "...")
                .build();
    }

    static Settings addedTo(Settings settings, List<AuditEntry> entries) {
        return SettingsWriter.withAccess(settings, access -> {
            List<AuditEntry> all = merged(access.getAuditList(), entries);
            access.clearAudit().addAllAudit(all);
        });
    }

    /** A budget has one entry, which grows if the call takes effect at more sites. It does not return once pushed out. */
    static List<AuditEntry> merged(List<AuditEntry> kept, List<AuditEntry> more) {
        List<AuditEntry> budgets =
                kept.stream().filter(entry -> entry.getCall() != 0).toList();
        long fullSinceMs =
                budgets.size() < KEPT ? Long.MIN_VALUE : budgets.get(0).getWallMs();
        Map<Object, AuditEntry> all = new LinkedHashMap<>();
        Stream.concat(
                        kept.stream(),
                        more.stream().filter(entry -> entry.getCall() == 0 || entry.getWallMs() > fullSinceMs))
                .forEach(entry -> all.merge(
                        entry.getCall() == 0 ? entry : Long.valueOf(entry.getCall()),
                        entry,
                        (known, next) -> next.getSites() > known.getSites() ? next : known));
        Map<Topic, Integer> counts = new EnumMap<>(Topic.class);
        List<AuditEntry> newest = new ArrayList<>();
        for (AuditEntry entry : Lists.reverse(withPrioritiesShared(all.values()))) {
            if (counts.merge(Topic.of(entry), 1, Integer::sum) <= KEPT) {
                newest.add(entry);
            }
        }
        Collections.reverse(newest);
        newest.sort(Comparator.comparingLong(AuditEntry::getWallMs));
        return newest;
    }

    /** While there are too many priorities, the token that has most loses its oldest, so a flood pushes out only its own. */
    private static List<AuditEntry> withPrioritiesShared(Collection<AuditEntry> oldestFirst) {
        Set<AuditEntry> kept = new LinkedHashSet<>(oldestFirst);
        Map<String, Queue<AuditEntry>> byToken = oldestFirst.stream()
                .filter(entry -> Topic.of(entry) == Topic.PRIORITIES)
                .collect(groupingBy(AuditEntry::getWho, LinkedHashMap::new, toCollection(ArrayDeque::new)));
        for (int count = byToken.values().stream().mapToInt(Queue::size).sum(); count > KEPT; count--) {
            kept.remove(Collections.max(byToken.values(), Comparator.comparingInt(Queue::size))
                    .remove());
        }
        return List.copyOf(kept);
    }

    static void log(AuditEntry entry) {
        LOG.info("{} by {}: {}", entry.getAction(), entry.getWho(), entry.getDetail());
    }
}
