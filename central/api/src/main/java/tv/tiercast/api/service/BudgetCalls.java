package tv.tiercast.api.service;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetOutcome;
import tv.tiercast.api.model.BudgetOutcome.State;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.Reading;
import tv.tiercast.api.model.ReadingsRequest;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkSources;
import tv.tiercast.core.ledger.LinkTree;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;

/** Declared budgets and pushed link readings. A cut's path: a cut waits for nothing but its shards. */
public final class BudgetCalls {
    private static final long LONGEST_S = TimeUnit.DAYS.toSeconds(366);
    private static final long READING_VALID_S = 120;

    /** What an outcome is about. */
    private record Target(int site, String link) {
        static Target ofEntry(int position) {
            return new Target(-1 - position, "");
        }
    }

    private final Backend backend;

    public BudgetCalls(Backend backend) {
        this.backend = backend;
    }

    public BudgetAnswer declare(BudgetRequest request, String who) {
        Declaration common = PlannedWork.named(
                common(request.getSource(), "operator", request.getSequence(), request.getExpiresInS()), request);
        SiteIndex index = backend.index();
        NamedLink link = new NamedLink(request.getLink());
        Map<Integer, OptionalLong> figures = BudgetTargets.resolve(request.getBudgetsList(), index, link);
        if (request.getBudgetsCount() == 0 && !request.getDryRun()) {
            throw new BadInputException("'budgets' needs at least one entry");
        }
        long sequence = shownSequence(common);
        long call = Hashing.farmHashFingerprint64()
                .hashBytes(request.toBuilder().setSequence(sequence).build().toByteArray())
                .asLong();
        Declaration signed = common.toBuilder()
                .setSource(link.ofSource(common.getSource()))
                .setWho(who)
                .setToken(request.getDryRun() ? 0 : backend.tokenId(who))
                .build();
        Map<Target, BudgetOutcome> outcomes = new LinkedHashMap<>();
        List<SiteDeclaration> declarations = new ArrayList<>();
        Map<Integer, Turn> given = Turn.given(request.getBudgetsList());
        given.values().forEach(turn -> checkSequence(turn.sequence()));
        Supplier<IntFunction<@Nullable Turn>> next =
                Suppliers.memoize(() -> Turn.next(backend, signed.getSource(), figures.keySet()));
        SiteSet inDoubt = SiteOrigins.inDoubt(backend.settings());
        Set<Integer> relative =
                inDoubt.size() == 0 ? Set.of() : BudgetTargets.relative(request.getBudgetsList(), index);
        Map<Integer, Double> plannedShares = request.getStartsWallMs() == 0 || !link.isUplink()
                ? Map.of()
                : BudgetTargets.shares(request.getBudgetsList(), index);
        figures.forEach((site, kbps) -> {
            Target target = new Target(site, link.name());
            String objection = inDoubt.contains(site) && relative.contains(site)
                    ? "it has yet to report its uplink after a restore or a recovery, so give a rate for it"
                    : link.objection(index.site(site), kbps);
            if (objection != null) {
                outcomes.put(target, refused(target, objection));
                return;
            }
            // A call's withdrawals are an entry of their own in the audit trail.
            Declaration.Builder declaration = kbps.isPresent()
                    ? PlannedWork.planned(
                            signed.toBuilder()
                                    .setCall(call)
                                    .setKbps(kbps.getAsLong())
                                    .setShare(plannedShares.getOrDefault(site, 0.0)),
                            request)
                    : signed.toBuilder()
                            .setCall(call + 1)
                            .setWithdrawn(true)
                            .clearExpiresWallMs()
                            .clearLastsMs();
            BudgetOutcome.Builder outcome = outcome(target, State.DRY_RUN)
                    .setBudgetKbps(kbps.orElse(0))
                    .setNormalKbps(Budgets.baseKbps(link.entryAt(index.site(site))))
                    .setCall(declaration.getCall());
            if (declaration.getShare() > 0) {
                outcome.setShare(declaration.getShare());
            }
            Turn turn = given.get(site);
            if (turn != null && turn.generation() < backend.settings().getGeneration()) {
                outcomes.put(
                        target,
                        refused(
                                target,
                                "its turn is from before a restore or a recovery; get a new one if the call still holds"));
                return;
            }
            if (turn == null && request.getSequence() == 0 && request.getDryRun()) {
                turn = next.get().apply(site);
                if (turn == null && kbps.isEmpty()) {
                    outcomes.put(target, outcome.setState(State.UNKNOWN).build());
                    return;
                }
            }
            if (turn != null) {
                declaration.setSequence(turn.sequence()).setBorrowed(turn.borrowed());
                outcome.setTurn(turn.text());
            }
            outcomes.put(target, outcome.build());
            declarations.add(at(site, declaration));
        });
        return commit(common, request.getDryRun() ? List.of() : declarations, outcomes);
    }

    /** A wrong reading is refused alone: the others may be cuts. */
    public BudgetAnswer readings(ReadingsRequest request, String who) {
        long validS = request.getValidS() == 0 ? READING_VALID_S : request.getValidS();
        Declaration common = common(request.getSource(), "monitoring", request.getSequence(), validS);
        Declaration.Builder template = common.toBuilder()
                .setToken(backend.tokenId(who))
                .setLinkReading(true)
                .setWho(who);
        if (!request.getLapse()) {
            template.setOverdueWallMs(common.getExpiresWallMs()).clearExpiresWallMs();
        }
        SiteIndex index = backend.index();
        Map<Target, BudgetOutcome> outcomes = new LinkedHashMap<>();
        Map<Target, Long> lowestKbps = new LinkedHashMap<>();
        for (int i = 0; i < request.getReadingsCount(); i++) {
            Reading reading = request.getReadings(i);
            Target target = new Target(reading.getSite(), reading.getLink());
            String error = errorOf(reading, i, index);
            if (error != null) {
                // A refusal has a key of its own, so that it neither hides nor is hidden by another reading of its
                // site.
                BudgetOutcome refusal = refused(target, error);
                outcomes.put(
                        Target.ofEntry(i),
                        reading.hasSite()
                                ? refusal
                                : refusal.toBuilder().clearSite().build());
            } else {
                // A bare zero is taken for a fault of the poller: it would park a whole site that may be well.
                outcomes.put(target, outcome(target, State.IGNORED).build());
                if (reading.getDown() || reading.getUplinkKbps() > 0) {
                    lowestKbps.merge(target, reading.getDown() ? 0 : Math.round(reading.getUplinkKbps()), Math::min);
                }
            }
        }
        BudgetOutcome first = outcomes.get(Target.ofEntry(0));
        if (first != null
                && outcomes.values().stream().noneMatch(one -> one.hasSite() && index.find(one.getSite()) != null)) {
            throw first.hasSite() ? ApiException.notFound(first.getError()) : new BadInputException(first.getError());
        }
        List<SiteDeclaration> declarations = new ArrayList<>();
        lowestKbps.forEach((target, kbps) -> {
            NamedLink link = new NamedLink(target.link);
            declarations.add(at(
                    target.site,
                    template.setSource(Budgets.readingOf(link.ofSource(common.getSource())))
                            .setUplinkKbps(kbps)
                            .setKbps(Budgets.tvKbps(
                                    (double) kbps,
                                    link.entryAt(index.site(target.site)).getTvShare()))));
        });
        return commit(common, declarations, outcomes);
    }

    private static @Nullable String errorOf(Reading reading, int position, SiteIndex index) {
        if (!reading.hasSite()) {
            return reading.getError().isEmpty()
                    ? "readings[" + position + "] needs site and uplink_kbps"
                    : reading.getError();
        }
        SiteConfig site = index.find(reading.getSite());
        if (site == null || !reading.getError().isEmpty()) {
            return site == null ? index.noSite(reading.getSite()) : reading.getError();
        }
        if (!reading.getDown() && (!reading.hasUplinkKbps() || reading.getUplinkKbps() < 0)) {
            return "a reading needs uplink_kbps of 0 or more, or \"down\": true";
        }
        return reading.getLink().isEmpty() || LinkTree.isName(reading.getLink())
                ? new NamedLink(reading.getLink()).absenceAt(site)
                : "its 'link' cannot be the name of one";
    }

    private Declaration common(String source, String usualSource, long sequence, long lastsS) {
        BudgetTargets.checkSource(source);
        if (lastsS < 0 || lastsS > LONGEST_S) {
            throw new BadInputException("an expiry is at most " + TimeUnit.SECONDS.toDays(LONGEST_S) + " days away");
        }
        checkSequence(sequence);
        return Declaration.newBuilder()
                .setSource(source.isEmpty() ? usualSource : source)
                .setSequence(sequence)
                .setMadeWallMs(backend.wallMs())
                .setLastsMs(lastsS * 1000)
                .setExpiresWallMs(lastsS == 0 ? 0 : backend.operator().expiryAfter(lastsS * 1000))
                .build();
    }

    /** A call without a sequence goes by its time, which tells it from its like but orders nothing. */
    private static long shownSequence(Declaration common) {
        return common.getSequence() == 0 ? common.getMadeWallMs() : common.getSequence();
    }

    /** The limit keeps growing, so that a source can always follow its own declaration with a newer one. */
    private void checkSequence(long sequence) {
        if (sequence < 0 || sequence > TimeUnit.MILLISECONDS.toNanos(backend.wallMs() + TimeUnit.DAYS.toMillis(1))) {
            throw new BadInputException("a 'sequence' is at most the Unix time in nanoseconds");
        }
    }

    /** The shards' answers fill in those in {@code outcomes}, which has every site of the call in its order. */
    private BudgetAnswer commit(
            Declaration common, List<SiteDeclaration> declarations, Map<Target, BudgetOutcome> outcomes) {
        if (!declarations.isEmpty()) {
            Caller.requireWaiting();
        }
        List<DeclarationOutcome> answers = Backend.await(backend.operator().declare(declarations, Caller.sender()));
        for (int i = 0; i < answers.size(); i++) {
            DeclarationOutcome answer = answers.get(i);
            Declaration asked = declarations.get(i).getDeclaration();
            Target target = new Target(answer.getSite(), LinkSources.linkOf(asked));
            BudgetOutcome.Builder outcome = requireNonNull(outcomes.get(target)).toBuilder()
                    .setState(state(answer.getState(), asked.hasStart()))
                    .setVersion(answer.getVersion())
                    .setBudgetKbps(answer.getBudgetKbps())
                    .setCommittedKbps(answer.getCommittedKbps())
                    .setError(answer.getError())
                    .setNothingToWithdraw(answer.getNothingToWithdraw());
            if (answer.hasReplaced()) {
                outcome.setReplaced(answer.getReplaced());
            }
            if (answer.getTookEffect() && answer.getState() != DeclarationOutcome.State.SUPERSEDED) {
                outcome.setTurn(Turn.of(answer.getNewest(), backend.settings().getGeneration())
                        .text());
            }
            outcomes.put(target, outcome.build());
        }
        return BudgetAnswer.newBuilder()
                .setSource(common.getSource())
                .setSequence(shownSequence(common))
                .addAllSites(outcomes.values())
                .build();
    }

    private static State state(DeclarationOutcome.State state, boolean planned) {
        return switch (state) {
            case IN_FORCE -> planned ? State.DUE : State.IN_FORCE;
            case PENDING -> planned ? State.DUE : State.PENDING;
            case SUPERSEDED -> State.SUPERSEDED;
            case ERROR -> State.REFUSED;
            default -> State.UNKNOWN;
        };
    }

    private static BudgetOutcome.Builder outcome(Target target, State state) {
        BudgetOutcome.Builder outcome =
                BudgetOutcome.newBuilder().setSite(target.site).setState(state);
        return target.link.isEmpty() ? outcome : outcome.setLink(target.link);
    }

    private static BudgetOutcome refused(Target target, String error) {
        return outcome(target, State.REFUSED).setError(error).build();
    }

    private static SiteDeclaration at(int site, Declaration.Builder declaration) {
        return SiteDeclaration.newBuilder()
                .setSite(site)
                .setDeclaration(declaration)
                .build();
    }
}
