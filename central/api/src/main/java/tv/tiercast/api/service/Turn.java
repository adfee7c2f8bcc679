package tv.tiercast.api.service;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.query.Query;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;

/**
 * The place just after a source's newest declaration at a site, and before its next. Whoever steps in for a source takes
 * it, and so needs to know nothing of how the source numbers. It travels as text, since JavaScript rounds large numbers.
 *
 * @param generation in which it was given. A later one may have lost the calls that passed it.
 */
record Turn(long sequence, int borrowed, long generation) {
    private static final Pattern TEXT = Pattern.compile("([1-8]?\\d{1,18})\\.([1-9]\\d{0,8})(?:@(\\d{1,18}))?");

    /** Reads these sites' next turns for the source. It is null where no leader with a quorum has answered. */
    static IntFunction<@Nullable Turn> next(Backend backend, String source, Collection<Integer> sites) {
        Map<Integer, ShardQueries.Answer> answers = new ShardQueries(backend)
                .sweepPatiently(
                        sites.stream().mapToInt(backend::shardOf),
                        page -> Query.newBuilder().setDeclarations(page));
        Settings settings = backend.settings();
        answers.values().removeIf(answer -> answer.stale() || settings.getGenerationDue());
        long generation = settings.getGeneration();
        Map<Integer, Turn> turns = new HashMap<>();
        answers.values().stream()
                .flatMap(answer -> answer.reply().getDeclarationsList().stream())
                .filter(each -> each.getDeclaration().getSource().equals(source))
                .forEach(each -> turns.put(each.getSite(), after(each.getDeclaration(), generation)));
        return site -> answers.containsKey(backend.shardOf(site))
                ? turns.getOrDefault(site, after(Declaration.getDefaultInstance(), generation))
                : null;
    }

    /** By site, those that a call names. */
    static Map<Integer, Turn> given(List<BudgetEntry> entries) {
        Map<Integer, Turn> turns = new HashMap<>();
        for (BudgetEntry entry : entries) {
            if (!entry.getTurn().isEmpty()) {
                Matcher text = TEXT.matcher(entry.getTurn());
                if (!text.matches() || !entry.hasSite()) {
                    throw new BadInputException("a 'turn' goes with one 'site', and is copied from a dry run's answer");
                }
                turns.put(
                        entry.getSite(),
                        new Turn(
                                Long.parseLong(text.group(1)),
                                Integer.parseInt(text.group(2)),
                                text.group(3) == null ? 0 : Long.parseLong(text.group(3))));
            }
        }
        return turns;
    }

    private static Turn after(Declaration newest, long generation) {
        return of(Budgets.after(newest, Declaration.getDefaultInstance()), generation);
    }

    static Turn of(Declaration declaration, long generation) {
        return new Turn(declaration.getSequence(), declaration.getBorrowed(), generation);
    }

    String text() {
        return sequence + "." + borrowed + (generation == 0 ? "" : "@" + generation);
    }
}
