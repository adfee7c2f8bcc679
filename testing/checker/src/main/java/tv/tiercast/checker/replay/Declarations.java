package tv.tiercast.checker.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.DeclarationSent;
import tv.tiercast.checker.history.History;
import tv.tiercast.protocol.ledger.Declaration;

/** What operators declared for one link and were answered, and so the most that its budget can be. */
public final class Declarations {
    private static final long UNBOUNDED = Long.MAX_VALUE;

    private static final class Sent {
        final Declaration declaration;
        final long sentUs;
        final long startUs;
        long committedUs = History.NEVER_US;
        long inForceUs = History.NEVER_US;

        Sent(DeclarationSent sent, long sentUs) {
            this.declaration = sent.getDeclaration();
            this.startUs = sent.getStartsUs();
            this.sentUs = sentUs;
        }
    }

    private final Map<String, List<Sent>> bySource = new TreeMap<>();
    private long baseKbps;
    private long leastBaseKbps = UNBOUNDED;
    private long uplinkKbps;

    void allow(long uplinkKbps, double tvShare) {
        long baseKbps = (long) Math.ceil(uplinkKbps * tvShare);
        this.baseKbps = Math.max(this.baseKbps, baseKbps);
        leastBaseKbps = Math.min(leastBaseKbps, baseKbps - 1); // it was rounded up
        this.uplinkKbps = Math.max(this.uplinkKbps, uplinkKbps);
    }

    void onSent(DeclarationSent sent, long atUs) {
        bySource.computeIfAbsent(sent.getDeclaration().getSource(), source -> new ArrayList<>())
                .add(new Sent(sent, atUs));
    }

    void onAnswered(DeclarationAnswered answer, long atUs) {
        for (Sent sent : bySource.getOrDefault(answer.getSource(), List.of())) {
            if (sent.declaration.getSequence() != answer.getSequence()) {
                continue;
            }
            if (answer.getOutcome() == DeclarationAnswered.Outcome.IN_FORCE) {
                sent.inForceUs = Math.min(sent.inForceUs, atUs);
            }
            if (answer.getOutcome() == DeclarationAnswered.Outcome.IN_FORCE
                    || answer.getOutcome() == DeclarationAnswered.Outcome.PENDING) {
                sent.committedUs = Math.min(sent.committedUs, atUs);
            }
        }
    }

    /** The highest budget that the site may deliver under, given what was answered and sent by these times. */
    public long mostInForceKbps(long answeredByUs, long sentByUs) {
        return mostKbps(answeredByUs, sentByUs, true);
    }

    /** The same for the controllers' ledger, which a {@code pending} answer binds too. */
    public long mostCommittedKbps(long answeredByUs, long sentByUs) {
        return mostKbps(answeredByUs, sentByUs, false);
    }

    public Stream<PlannedCut> planned() {
        return bySource.values().stream()
                .flatMap(List::stream)
                .filter(sent -> sent.declaration.hasStart())
                .map(sent -> new PlannedCut(
                        sent.declaration.getKbps(),
                        sent.sentUs,
                        sent.committedUs,
                        sent.startUs,
                        sent.declaration.getLastsMs() == 0
                                ? History.NEVER_US
                                : sent.startUs + sent.declaration.getLastsMs() * 1_000));
    }

    /** Each declared figure, and the lowest base. */
    public Stream<Cap> caps() {
        Stream<Cap> declared = bySource.values().stream()
                .flatMap(source -> source.stream()
                        .filter(sent -> !sent.declaration.getWithdrawn())
                        .map(sent -> new Cap(sent.declaration.getKbps(), sent.sentUs, replacedUs(sent, source))));
        Stream<Cap> planned = planned().map(cut -> new Cap(cut.kbps(), cut.fitsFromUs(), cut.endUs()));
        return Stream.concat(
                Stream.concat(declared, planned), Stream.of(new Cap(leastBaseKbps, Long.MIN_VALUE, History.NEVER_US)));
    }

    private static long replacedUs(Sent sent, List<Sent> source) {
        return source.stream()
                .filter(later -> later.declaration.getSequence() > sent.declaration.getSequence())
                .mapToLong(later -> later.committedUs)
                .min()
                .orElse(History.NEVER_US);
    }

    /** Each source stands at its newest confirmed declaration or at any later one that has been sent. */
    private long mostKbps(long answeredByUs, long sentByUs, boolean inForce) {
        long surelyAtMost = UNBOUNDED;
        long highest = baseKbps;
        for (List<Sent> source : bySource.values()) {
            long confirmed = -1;
            for (Sent sent : source) {
                if ((inForce ? sent.inForceUs : sent.committedUs) <= answeredByUs) {
                    confirmed = Math.max(confirmed, sent.declaration.getSequence());
                }
            }
            long atMost = confirmed < 0 ? UNBOUNDED : 0;
            for (Sent sent : source) {
                Declaration declaration = sent.declaration;
                if (sent.sentUs <= sentByUs && declaration.getSequence() >= confirmed) {
                    boolean mayLapse = declaration.getWithdrawn() || declaration.getExpiresWallMs() != 0;
                    atMost = Math.max(atMost, mayLapse ? UNBOUNDED : declaration.getKbps());
                    highest = declaration.getLinkReading() ? highest : Math.max(highest, declaration.getKbps());
                }
            }
            surelyAtMost = Math.min(surelyAtMost, atMost);
        }
        return Math.min(uplinkKbps, Math.min(surelyAtMost, highest));
    }
}
