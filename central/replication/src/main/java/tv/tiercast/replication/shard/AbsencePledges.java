package tv.tiercast.replication.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.replication.raft.Positions;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.replication.wire.Pledge;
import tv.tiercast.replication.wire.PledgeNote;
import tv.tiercast.replication.wire.Pledges;
import tv.tiercast.replication.wire.Position;
import tv.tiercast.replication.wire.StartAnswer;
import tv.tiercast.storage.AppendLog;

/**
 * Shuts an absent replica out, so that another can restart without its answer. Each replica asks the others to pledge that
 * they will ignore the absent one, and ignores it too. It <em>holds</em> a pledge once it has all that the giver had.
 * From then on the giver and the absent one decide nothing between them, so the holder knows whatever the giver may forget.
 * A pledge ends only on its holder's word, given after the holder has struck it from its own disk.
 */
final class AbsencePledges {
    private static final long REPEAT_MS = 100;

    private final ReplicaContext shard;
    private final AppendLog log;
    private final RandomGenerator random;
    private final Consumer<Pledges> store;
    private final Supplier<Position> floor;
    private final Map<Integer, Request> asked = new TreeMap<>();
    private final Map<Integer, Pledge> given = new TreeMap<>();
    /** A crash would bring these back, so they still bind their holder. */
    private final List<Pledge> struckInMemory = new ArrayList<>();

    private long repeatedMs;

    private static final class Request {
        final Pledge pledge;
        boolean held;

        @Nullable
        PeerMessage grant;

        Request(Pledge pledge, boolean held) {
            this.pledge = pledge;
            this.held = held;
        }
    }

    AbsencePledges(
            ReplicaContext shard,
            AppendLog log,
            Pledges stored,
            RandomGenerator random,
            Consumer<Pledges> store,
            Supplier<Position> floor) {
        this.shard = shard;
        this.log = log;
        this.random = random;
        this.store = store;
        this.floor = floor;
        stored.getHeldList().forEach(pledge -> asked.put(pledge.getPeer(), new Request(pledge, true)));
        stored.getGivenList().forEach(pledge -> given.put(pledge.getPeer(), pledge));
    }

    boolean ignores(int member) {
        return !(asked.isEmpty() && given.isEmpty() && struckInMemory.isEmpty())
                && Stream.of(asked.values().stream().map(each -> each.pledge).toList(), given.values(), struckInMemory)
                        .flatMap(pledges -> pledges.stream())
                        .anyMatch(pledge -> pledge.getAbsent() == member);
    }

    /**
     * The members that a stopped replica needs, of those from which its start-up rule has no answer. It needs each holder
     * that is down, since only that one can let an absent replica back in, and then does not need the absent one.
     */
    List<Integer> awaited(List<Integer> silent) {
        TreeSet<Integer> awaited = new TreeSet<>(silent);
        for (Pledge pledge : given.values()) {
            if (!shard.host.isUp(pledge.getPeer()) && !shard.host.isGone(pledge.getPeer())) {
                awaited.add(pledge.getPeer());
                awaited.remove(pledge.getAbsent());
            }
        }
        return List.copyOf(awaited);
    }

    Pledges pledges() {
        Pledges.Builder all = Pledges.newBuilder().addAllGiven(given.values());
        asked.values().stream().filter(each -> each.held).forEach(each -> all.addHeld(each.pledge));
        return all.build();
    }

    /** Hearsay binds this replica, but confirming it would bring back to life a pledge that an old disk still shows. */
    Optional<Pledge> givenTo(int peer) {
        return Optional.ofNullable(given.get(peer)).filter(pledge -> !pledge.getHearsay());
    }

    boolean bearsOut(int holder, Pledge held) {
        return givenTo(holder)
                .filter(pledge -> pledge.getTicket() == held.getTicket())
                .isPresent();
    }

    /** The peer has restarted and may have forgotten a pledge. It is reminded of one that is held; any other is asked anew. */
    Optional<Pledge> remind(int peer) {
        strike(each -> each.pledge.getPeer() == peer && !each.held);
        return Optional.ofNullable(asked.get(peer)).map(each -> each.pledge);
    }

    /** This disk may be old. So it takes on every pledge that another holds, and keeps only those that their givers confirm. */
    void onStarted(Map<Integer, StartAnswer> answers) {
        Pledges before = pledges();
        answers.forEach((peer, answer) -> {
            if (answer.hasHeld()) {
                boolean hearsay = !answer.getStarted() && !bearsOut(peer, answer.getHeld());
                given.put(
                        peer,
                        answer.getHeld().toBuilder()
                                .setPeer(peer)
                                .setHearsay(hearsay)
                                .build());
            }
        });
        if (!pledges().equals(before)) {
            store.accept(pledges());
        }
        strike(each -> each.pledge.getTicket()
                != answers.getOrDefault(each.pledge.getPeer(), StartAnswer.getDefaultInstance())
                        .getGiven()
                        .getTicket());
    }

    void onNote(int from, PeerMessage message) {
        PledgeNote note = message.getPledgeNote();
        PledgeNote.Builder reply = PledgeNote.newBuilder();
        if (given.values().removeIf(pledge -> pledge.getTicket() == note.getReleased())) {
            store.accept(pledges());
        }
        strike(each -> each.pledge.getTicket() == note.getRefused());
        Request request = asked.get(from);
        if (request != null && request.pledge.getTicket() == note.getGiven().getTicket()) {
            request.grant = request.grant == null ? message : request.grant;
        } else {
            reply.setReleased(note.getGiven().getTicket());
        }
        boolean grants = note.hasAsked() && mayGive(from, note.getAsked().getAbsent());
        if (grants) {
            given.put(from, note.getAsked().toBuilder().setPeer(from).build());
            store.accept(pledges());
        } else if (note.hasAsked() && shard.host.isUp(note.getAsked().getAbsent())) {
            reply.setRefused(note.getAsked().getTicket());
        }
        if (grants) {
            tell(from);
        }
        if (reply.getReleased() != 0 || reply.getRefused() != 0) {
            sendWhenDurable(from, reply);
        }
    }

    /** Call it only once the start-up rule is done. */
    void tick() {
        strike(each -> shard.host.isUp(each.pledge.getAbsent())
                || !belongs(each.pledge.getAbsent())
                || !belongs(each.pledge.getPeer()));
        if (given.keySet().removeIf(holder -> !belongs(holder) || shard.host.isGone(holder))) {
            store.accept(pledges());
        }
        asked.values().forEach(this::holdIfCaughtUp);
        if (shard.nowMs() - repeatedMs >= REPEAT_MS) {
            repeatedMs = shard.nowMs();
            shard.otherMembers().stream()
                    .filter(shard.host::isAbsent)
                    .findFirst()
                    .ifPresent(this::askAll);
            Stream.concat(asked.keySet().stream(), given.keySet().stream())
                    .distinct()
                    .forEach(this::tell);
        }
    }

    private void askAll(int absent) {
        for (int peer : shard.otherMembers()) {
            if (shard.host.isUp(peer) && belongs(absent) && belongs(peer)) {
                asked.computeIfAbsent(peer, unused -> {
                    Pledge.Builder pledge = Pledge.newBuilder().setPeer(peer).setAbsent(absent);
                    return new Request(pledge.setTicket(random.nextLong() | 1).build(), false);
                });
            }
        }
    }

    /** All its pledges name one absent replica, so none is owed to a replica whose answer it may later do without. */
    private boolean mayGive(int holder, int absent) {
        return !given.containsKey(holder)
                && belongs(holder)
                && shard.host.isAbsent(absent)
                && shard.raft.last().getIndex() > 0
                && given.values().stream().allMatch(pledge -> pledge.getAbsent() == absent);
    }

    private void holdIfCaughtUp(Request request) {
        PeerMessage grant = request.grant;
        if (!request.held
                && grant != null
                && grant.getTerm() <= shard.raft.term()
                && !Positions.isBehind(
                        shard.raft.last(), Positions.later(grant.getPledgeNote().getDemanded(), floor.get()))) {
            request.held = true;
            store.accept(pledges());
        }
    }

    private void strike(Predicate<Request> which) {
        for (Request request : asked.values().stream().filter(which).toList()) {
            asked.remove(request.pledge.getPeer());
            if (request.held) {
                struckInMemory.add(request.pledge);
                store.accept(pledges());
                log.afterSync(shard.loop, () -> struckInMemory.remove(request.pledge));
                sendWhenDurable(
                        request.pledge.getPeer(), PledgeNote.newBuilder().setReleased(request.pledge.getTicket()));
            }
        }
    }

    private boolean belongs(int member) {
        return shard.placement().replicas().contains(member);
    }

    private void tell(int peer) {
        PledgeNote.Builder note = PledgeNote.newBuilder();
        Optional.ofNullable(asked.get(peer)).ifPresent(request -> note.setAsked(request.pledge));
        Optional.ofNullable(given.get(peer))
                .ifPresent(
                        pledge -> note.setGiven(pledge).setDemanded(Positions.later(shard.raft.last(), floor.get())));
        sendWhenDurable(peer, note);
    }

    private void sendWhenDurable(int to, PledgeNote.Builder note) {
        log.afterSync(shard.loop, () -> shard.send(to, PeerMessage.newBuilder().setPledgeNote(note)));
    }
}
