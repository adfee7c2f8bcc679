package tv.tiercast.api.service;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.Reading;
import tv.tiercast.api.model.ReadingsRequest;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;

/** Declared budgets and pushed link readings. A cut's path: nothing here waits for anything but the shards. */
public final class BudgetCalls {
    private static final long LONGEST_S = TimeUnit.DAYS.toSeconds(366);
    private static final long READING_VALID_S = 120;

    private final Backend backend;

    public BudgetCalls(Backend backend) {
        this.backend = backend;
    }

    public BudgetAnswer declare(BudgetRequest request, String who) {
        Declaration common = common(request.getSource(), "operator", request.getSequence(), request.getExpiresInS());
        if (request.getBudgetsCount() == 0 && !request.getDryRun()) {
            throw new BadInputException("'budgets' needs at least one entry");
        }
        long call = Hashing.farmHashFingerprint64()
                .hashBytes(request.toBuilder()
                        .setSequence(common.getSequence())
                        .build()
                        .toByteArray())
                .asLong();
        Declaration signed =
                common.toBuilder().setWho(who).setMadeWallMs(backend.wallMs()).build();
        SiteIndex index = backend.index();
        Map<Integer, BudgetOutcome> outcomes = new LinkedHashMap<>();
        List<SiteDeclaration> declarations = new ArrayList<>();
        BudgetTargets.resolve(request.getBudgetsList(), index).forEach((site, kbps) -> {
            String objection = BudgetTargets.objection(index.site(site), kbps);
            if (objection != null) {
                outcomes.put(site, refused(site, objection));
                return;
            }
            outcomes.put(
                    site,
                    outcome(site, State.DRY_RUN).setBudgetKbps(kbps.orElse(0)).build());
            // A call's withdrawals are an entry of their own in the audit trail.
            declarations.add(at(
                    site,
                    kbps.isPresent()
                            ? signed.toBuilder().setCall(call).setKbps(kbps.getAsLong())
                            : signed.toBuilder()
                                    .setCall(call + 1)
                                    .setWithdrawn(true)
                                    .clearExpiresWallMs()));
        });
        return commit(common, request.getDryRun() ? List.of() : declarations, outcomes);
    }

    /** A wrong reading is refused alone: the others may be cuts. */
    public BudgetAnswer readings(ReadingsRequest request, String who) {
        long validS = request.getValidS() == 0 ? READING_VALID_S : request.getValidS();
        Declaration common = common(request.getSource(), "monitoring", request.getSequence(), validS);
        Declaration.Builder template = common.toBuilder()
                .setSource(Budgets.readingOf(common.getSource()))
                .setLinkReading(true)
                .setWho(who)
                .setMadeWallMs(backend.wallMs());
        if (!request.getLapse()) {
            template.setOverdueWallMs(common.getExpiresWallMs()).clearExpiresWallMs();
        }
        SiteIndex index = backend.index();
        Map<Integer, BudgetOutcome> outcomes = new LinkedHashMap<>();
        Map<Integer, Long> lowestKbps = new LinkedHashMap<>();
        for (int i = 0; i < request.getReadingsCount(); i++) {
            Reading reading = request.getReadings(i);
            int number = reading.getSite();
            SiteConfig site = reading.hasSite() ? index.find(number) : null;
            // A refusal has a key of its own, so that it neither hides nor is hidden by another reading of its site.
            int entry = -1 - i;
            if (!reading.hasSite()) {
                String error = reading.getError().isEmpty()
                        ? "readings[" + i + "] needs site and uplink_kbps"
                        : reading.getError();
                outcomes.put(entry, refused(0, error).toBuilder().clearSite().build());
            } else if (site == null || !reading.getError().isEmpty()) {
                outcomes.put(entry, refused(number, site == null ? index.noSite(number) : reading.getError()));
            } else if (!reading.getDown() && (!reading.hasUplinkKbps() || reading.getUplinkKbps() < 0)) {
                outcomes.put(entry, refused(number, "a reading needs uplink_kbps of 0 or more, or \"down\": true"));
            } else {
                // A bare zero is taken for a fault of the poller: it would park a whole site that may be well.
                outcomes.put(number, outcome(number, State.IGNORED).build());
                if (reading.getDown() || reading.getUplinkKbps() > 0) {
                    long kbps = reading.getDown() ? 0 : Math.round(reading.getUplinkKbps() * site.getTvShare());
                    lowestKbps.merge(number, kbps, Math::min);
                }
            }
        }
        BudgetOutcome first = outcomes.get(-1);
        if (first != null
                && outcomes.values().stream().noneMatch(one -> one.hasSite() && index.find(one.getSite()) != null)) {
            throw first.hasSite() ? ApiException.notFound(first.getError()) : new BadInputException(first.getError());
        }
        List<SiteDeclaration> declarations = new ArrayList<>();
        lowestKbps.forEach((site, kbps) -> declarations.add(at(site, template.setKbps(kbps))));
        return commit(common, declarations, outcomes);
    }

    private Declaration common(String source, String usualSource, long sequence, long lastsS) {
        BudgetTargets.checkSource(source);
        if (lastsS < 0 || lastsS > LONGEST_S) {
            throw new BadInputException("an expiry is at most " + LONGEST_S + " s away");
        }
        // The limit keeps growing, so that a source can always follow its own declaration with a newer one.
        if (sequence < 0 || sequence > TimeUnit.MILLISECONDS.toNanos(backend.wallMs() + TimeUnit.DAYS.toMillis(1))) {
            throw new BadInputException("a 'sequence' is at most the Unix time in nanoseconds");
        }
        return Declaration.newBuilder()
                .setSource(source.isEmpty() ? usualSource : source)
                .setSequence(sequence == 0 ? System.currentTimeMillis() : sequence)
                .setExpiresWallMs(lastsS == 0 ? 0 : backend.operator().expiryAfter(lastsS * 1000))
                .build();
    }

    /** The shards' answers replace those in {@code outcomes}, which has every site of the call in its order. */
    private BudgetAnswer commit(
            Declaration common, List<SiteDeclaration> declarations, Map<Integer, BudgetOutcome> outcomes) {
        for (DeclarationOutcome answer : Backend.await(backend.operator().declare(declarations))) {
            BudgetOutcome.Builder outcome = outcome(answer.getSite(), state(answer.getState()))
                    .setVersion(answer.getVersion())
                    .setBudgetKbps(answer.getBudgetKbps())
                    .setCommittedKbps(answer.getCommittedKbps())
                    .setError(answer.getError())
                    .setNothingToWithdraw(answer.getNothingToWithdraw());
            if (answer.hasReplaced()) {
                outcome.setReplaced(answer.getReplaced());
            }
            outcomes.put(answer.getSite(), outcome.build());
        }
        return BudgetAnswer.newBuilder()
                .setSource(common.getSource())
                .setSequence(common.getSequence())
                .addAllSites(outcomes.values())
                .build();
    }

    private static State state(DeclarationOutcome.State state) {
        return switch (state) {
            case IN_FORCE -> State.IN_FORCE;
            case PENDING -> State.PENDING;
            case SUPERSEDED -> State.SUPERSEDED;
            case ERROR -> State.REFUSED;
            default -> State.UNKNOWN;
        };
    }

    private static BudgetOutcome.Builder outcome(int site, State state) {
        return BudgetOutcome.newBuilder().setSite(site).setState(state);
    }

    private static BudgetOutcome refused(int site, String error) {
        return outcome(site, State.REFUSED).setError(error).build();
    }

    private static SiteDeclaration at(int site, Declaration.Builder declaration) {
        return SiteDeclaration.newBuilder()
                .setSite(site)
                .setDeclaration(declaration)
                .build();
    }
}
