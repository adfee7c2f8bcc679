package tv.tiercast.controller.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.node.NodeContext;
import tv.tiercast.controller.operator.DeclarationOutcome;
import tv.tiercast.controller.operator.DeclarationOutcome.State;
import tv.tiercast.controller.operator.SiteDeclaration;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.DeclareAnswers;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;

/** The declarations made at this controller. Each goes to all its site's replicas until one of them answers. */
public final class DeclareCalls {
    private static final long REPEAT_MS = 200;
    private static final int MAX_SENDS = 20;
    private static final int MAX_OPEN_DECLARATIONS = 400_000;
    private static final int MAX_SOURCE_CHARS = 128;

    private static final class Call {
        final List<SiteDeclaration> declarations;
        final CompletableFuture<List<DeclarationOutcome>> result;
        final Map<Integer, DeclarationOutcome> outcomes = new TreeMap<>();
        int sends;

        Call(List<SiteDeclaration> declarations, CompletableFuture<List<DeclarationOutcome>> result) {
            this.declarations = declarations;
            this.result = result;
        }

        void fail(int position, State state, String error) {
            outcomes.putIfAbsent(
                    position,
                    DeclarationOutcome.newBuilder()
                            .setSite(declarations.get(position).getSite())
                            .setState(state)
                            .setError(error)
                            .build());
        }
    }

    private final Loop loop;
    private final NodeContext node;
    private final Map<Long, Call> calls = new HashMap<>();
    private int openDeclarations;

    public DeclareCalls(Loop loop, NodeContext node) {
        this.loop = loop;
        this.node = node;
    }

    public void start(long id, List<SiteDeclaration> declarations, CompletableFuture<List<DeclarationOutcome>> result) {
        if (openDeclarations + declarations.size() > MAX_OPEN_DECLARATIONS) {
            result.completeExceptionally(new OperationFailedException(
                    "this controller has room for " + MAX_OPEN_DECLARATIONS + " declarations at a time"));
            return;
        }
        Call call = new Call(declarations, result);
        for (int position = 0; position < declarations.size(); position++) {
            String problem = problemWith(declarations.get(position));
            if (problem != null) {
                call.fail(position, State.ERROR, problem);
            }
        }
        calls.put(id, call);
        openDeclarations += declarations.size();
        send(id);
    }

    public void onAnswers(DeclareAnswers answers) {
        for (DeclareAnswers.Item answer : answers.getItemsList()) {
            Call call = calls.get(answer.getCall());
            if (call != null) {
                call.outcomes.putIfAbsent(answer.getPosition(), answer.getOutcome());
                finishIfDone(answer.getCall(), call);
            }
        }
    }

    private void send(long id) {
        Call call = calls.get(id);
        if (call == null) {
            return;
        }
        ClusterView fleet = node.fleet();
        boolean givingUp = call.sends++ == MAX_SENDS;
        Map<Integer, Declare.Builder> byShard = new TreeMap<>();
        for (int position = 0; position < call.declarations.size(); position++) {
            SiteDeclaration declaration = call.declarations.get(position);
            if (givingUp) {
                call.fail(position, State.UNKNOWN, "no controller that leads this site answered in time");
            } else if (!call.outcomes.containsKey(position)) {
                byShard.computeIfAbsent(fleet.shardOf(declaration.getSite()), unused -> Declare.newBuilder())
                        .addItems(
                                Declare.Item.newBuilder().setPosition(position).setDeclaration(declaration));
            }
        }
        byShard.forEach((shard, declare) -> {
            PeerMessage message =
                    PeerMessage.newBuilder().setDeclare(declare.setCall(id)).build();
            fleet.replicasOf(shard).forEach(replica -> node.peers().send(replica, shard, message));
        });
        if (!finishIfDone(id, call)) {
            loop.schedule(REPEAT_MS, MILLISECONDS, () -> send(id));
        }
    }

    private boolean finishIfDone(long id, Call call) {
        if (call.outcomes.size() < call.declarations.size()) {
            return false;
        }
        calls.remove(id);
        openDeclarations -= call.declarations.size();
        call.result.complete(List.copyOf(call.outcomes.values()));
        return true;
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
