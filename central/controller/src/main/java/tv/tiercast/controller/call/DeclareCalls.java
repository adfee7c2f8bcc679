package tv.tiercast.controller.call;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.CallSender;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.replication.Cluster;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** The declarations made at this controller. Each goes to all its site's replicas until one of them answers. */
public final class DeclareCalls {
    private static final long REPEAT_MS = 200;
    private static final int MAX_SENDS = 20;
    private static final int MAX_OPEN_DECLARATIONS = 400_000;
    private static final int MAX_SOURCE_CHARS = 128;

    private static final class Call {
        final List<OpenDeclaration> parts = new ArrayList<>();
        final CompletableFuture<List<DeclarationOutcome>> result;
        final CallSender sender;
        int unanswered;
        int sends;

        Call(CallSender sender, CompletableFuture<List<DeclarationOutcome>> result) {
            this.sender = sender;
            this.result = result;
        }
    }

    private final Loop loop;
    private final NodeContext node;
    private final IntPredicate inTouch;
    private final Map<Long, Call> calls = new HashMap<>();
    private int openDeclarations;

    public DeclareCalls(Loop loop, NodeContext node, IntPredicate inTouch) {
        this.loop = loop;
        this.node = node;
        this.inTouch = inTouch;
    }

    public void start(
            long id,
            List<SiteDeclaration> declarations,
            CallSender sender,
            CompletableFuture<List<DeclarationOutcome>> result) {
        if (openDeclarations + declarations.size() > MAX_OPEN_DECLARATIONS) {
            result.completeExceptionally(new OperationFailedException(
                    "this controller has room for " + MAX_OPEN_DECLARATIONS + " declarations at a time"));
            return;
        }
        Call call = new Call(sender, result);
        for (SiteDeclaration declaration : declarations) {
            OpenDeclaration part = new OpenDeclaration(declaration, call.parts.size(), declarations.size());
            call.parts.add(part);
            String problem = problemWith(declaration);
            if (problem == null) {
                call.unanswered++;
            } else {
                part.fail(State.ERROR, problem);
            }
        }
        calls.put(id, call);
        openDeclarations += declarations.size();
        repeat(id);
    }

    public void onAnswers(DeclareAnswers answers) {
        Map<Long, List<OpenDeclaration>> renumbered = new TreeMap<>();
        Map<Integer, DeclareAnswers.Builder> passedBack = new TreeMap<>();
        for (DeclareAnswers.Item answer : answers.getItemsList()) {
            if (answer.hasOrigin()) {
                passedBack
                        .computeIfAbsent(answer.getOrigin(), unused -> DeclareAnswers.newBuilder())
                        .addItems(answer.toBuilder().clearOrigin());
                continue;
            }
            Call call = calls.get(answer.getCall());
            OpenDeclaration part = call == null ? null : call.parts.get(answer.getPosition() % call.parts.size());
            if (call == null || part == null || !part.awaits(answer.getPosition())) {
                continue;
            }
            part.onAnswer(answer.getOutcome());
            if (part.outcome() == null) {
                renumbered
                        .computeIfAbsent(answer.getCall(), unused -> new ArrayList<>())
                        .add(part);
            } else if (--call.unanswered == 0) {
                finish(answer.getCall(), call);
            }
        }
        renumbered.forEach((id, parts) -> {
            Call call = calls.get(id);
            if (call != null && !call.sender.gaveUp()) {
                send(id, call, parts);
            }
        });
        passedBack.forEach((origin, items) -> node.peers()
                .send(
                        origin,
                        Cluster.NO_SHARD,
                        PeerMessage.newBuilder().setDeclareAnswers(items).build()));
    }

    private void repeat(long id) {
        Call call = calls.get(id);
        if (call == null) {
            return;
        }
        List<OpenDeclaration> open =
                call.parts.stream().filter(part -> part.outcome() == null).toList();
        if (open.isEmpty() || call.sends++ == MAX_SENDS || call.sender.gaveUp()) {
            open.forEach(part -> part.fail(State.UNKNOWN, "no controller that leads this site answered in time"));
            finish(id, call);
        } else {
            send(id, call, open);
            loop.schedule(REPEAT_MS, MILLISECONDS, () -> repeat(id));
        }
    }

    private void send(long id, Call call, List<OpenDeclaration> parts) {
        long ageMs = call.sender.ageMs();
        ClusterView fleet = node.fleet();
        Map<Integer, Declare.Builder> byShard = new TreeMap<>();
        for (OpenDeclaration part : parts) {
            byShard.computeIfAbsent(fleet.shardOf(part.site()), unused -> Declare.newBuilder())
                    .addItems(part.item(ageMs));
        }
        byShard.forEach((shard, declare) -> {
            fleet.replicasOf(shard).stream()
                    .filter(replica -> !inTouch.test(replica))
                    .forEach(declare::addUnreached);
            PeerMessage message =
                    PeerMessage.newBuilder().setDeclare(declare.setCall(id)).build();
            fleet.replicasOf(shard).forEach(replica -> node.peers().send(replica, shard, message));
        });
    }

    private void finish(long id, Call call) {
        calls.remove(id);
        openDeclarations -= call.parts.size();
        call.result.complete(
                call.parts.stream().map(part -> requireNonNull(part.outcome())).toList());
    }

    private @Nullable String problemWith(SiteDeclaration asked) {
        Declaration declaration = asked.getDeclaration();
        if (!node.fleet().hasSite(asked.getSite())) {
            return "site " + asked.getSite() + " is not in the cluster's configuration";
        }
        if (declaration.getSource().isEmpty() || declaration.getSource().length() > MAX_SOURCE_CHARS) {
            return "a source needs a name of 1 to " + MAX_SOURCE_CHARS + " characters";
        }
        if (declaration.getSequence() < 0 || declaration.getKbps() < 0 || declaration.getExpiresWallMs() < 0) {
            return "the sequence, the rate and the expiry cannot be negative";
        }
        return null;
    }
}
