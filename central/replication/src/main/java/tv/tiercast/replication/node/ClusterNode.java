package tv.tiercast.replication.node;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.ClusterHandler;
import tv.tiercast.replication.ClusterSettings;
import tv.tiercast.replication.ClusterStatus;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.RemovedException;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.ShardMachine;
import tv.tiercast.replication.directory.Balancer;
import tv.tiercast.replication.directory.Directories;
import tv.tiercast.replication.directory.DirectoryMachine;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.directory.Editor;
import tv.tiercast.replication.mesh.Mesh;
import tv.tiercast.replication.mesh.MeshHandler;
import tv.tiercast.replication.shard.ShardReplica;
import tv.tiercast.replication.store.NodeStore;
import tv.tiercast.replication.wire.ConfirmAnswer;
import tv.tiercast.replication.wire.DirectoryFile;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.Platform;
import tv.tiercast.storage.DiskWatch;

/** Joins a controller's disk, links, replicas and directory. Its own state belongs to the control loop. */
public final class ClusterNode implements Cluster {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterNode.class);
    private static final long UPKEEP_MS = 200;

    /** A controller whose directory lists no other waits this long for any that have joined since to dial it. */
    private static final long AWAIT_CALLERS_MS = 2_000;

    private final Platform platform;
    private final ClusterSettings settings;
    private final NodeFolder folder;
    private final CompletableFuture<NodeStore> readBack = new CompletableFuture<>();
    private final Roster roster;
    private final DirectoryCheck check;
    private final Mesh mesh;
    private final Editor editor;
    private final Confirmations confirmations;
    private final HostedReplicas shards;
    private final ShardReports reports = new ShardReports();
    private volatile @Nullable ClusterHandler handler;
    private @Nullable DirectoryMachine keeper;
    private long unlistedInVersion;
    private boolean begun;
    private boolean discarding;

    public ClusterNode(Platform platform, ClusterSettings settings) {
        this.platform = platform;
        this.settings = settings;
        folder = NodeFolder.open(platform, settings);
        roster = new Roster(settings.id());
        folder.file().map(DirectoryFile::getDirectory).ifPresent(roster::adopt);
        folder.file().map(DirectoryFile::getRecoveryMark).ifPresent(roster::raiseRecoveryMark);
        check = new DirectoryCheck(settings.id(), settings.peers(), roster);
        mesh = new Mesh(platform, settings.id(), settings.routes(), new Peers());
        editor = new Editor(mesh.loopOf(NO_SHARD), platform::randomLong, this::offer);
        confirmations = new Confirmations(loop(), roster, this::status, platform::randomLong, this::route);
        shards = new HostedReplicas(settings.id(), roster, check, mesh, editor);
    }

    /** The loops shake hands and compile the settings while the calling thread reads the log. See journal/a-quick-restart.md. */
    @Override
    public void start(ClusterHandler above) {
        handler = above;
        Directory stored = roster.directory();
        if (stored.version() != 0) {
            listen();
        }
        loop().execute(() -> {
            mesh.dialSeeds(check.seeds());
            if (stored.version() != 0) {
                connect();
                above.prepareFor(stored);
            }
        });
        try {
            readBack.complete(folder.readStore(platform));
        } finally {
            readBack.cancel(false);
        }
        loop().execute(() -> {
            if (stored.members().size() == 1) {
                loop().schedule(AWAIT_CALLERS_MS, MILLISECONDS, this::beginOnce);
            } else if (stored.version() != 0) {
                beginOnce();
            }
        });
    }

    @Override
    public int id() {
        return settings.id();
    }

    @Override
    public Loop loop() {
        return mesh.loopOf(NO_SHARD);
    }

    @Override
    public Loop loopOf(int shard) {
        return mesh.loopOf(shard);
    }

    @Override
    public void send(int to, int shard, ByteString message) {
        route(
                to,
                PeerMessage.newBuilder().setShard(shard).setApplication(message).build());
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return confirmations.confirm();
    }

    @Override
    public CompletableFuture<Boolean> updateSettings(long expectedVersion, ByteString newer) {
        long mark = recoveryMark();
        Edit edit = (now, next) -> {
            if (mark == recoveryMark()) {
                Edit.settings(expectedVersion, newer).apply(now, next);
            }
        };
        return edit(edit, Editor.Outcome::changed);
    }

    @Override
    public CompletableFuture<Directory> add(Member member) {
        return edit(Edit.admit(member), Editor.Outcome::directory);
    }

    @Override
    public CompletableFuture<Directory> drain(int id, boolean draining) {
        return edit(Edit.drain(id, draining), Editor.Outcome::directory);
    }

    @Override
    public CompletableFuture<Directory> declareGone(int id) {
        CompletableFuture<Directory> result = new CompletableFuture<>();
        loop().execute(() -> {
            try {
                roster.giveUp(id);
                // Restarted keepers cannot read it from their log while they wait for the gone member.
                relay(
                        Edit.gone(id),
                        done -> store().afterSaved(loop(), () -> result.complete(done.directory())),
                        result);
            } catch (BadInputException | OperationFailedException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    @Override
    public boolean recover(long mark) {
        Map<Integer, ClusterStatus.LostCopies> lost = reports.lostCopies(id(), shards.status(), roster);
        lost.values().removeIf(copies -> copies.survivors().isEmpty());
        lost.keySet().forEach(shard -> {
            PeerMessage word = PeerMessage.newBuilder()
                    .setShard(shard)
                    .setVoteThoughEmpty(true)
                    .setRecoveryMark(mark)
                    .build();
            roster.directory().members().forEach(member -> route(member.id(), word));
        });
        return !lost.isEmpty();
    }

    @Override
    public long recoveryMark() {
        return roster.recoveryMark();
    }

    @Override
    public List<String> formerPeers() {
        DirectoryState state = roster.state();
        Stream<String> gone = state.getMembersList().stream()
                .filter(member -> state.getGoneList().contains(member.getId()))
                .map(DirectoryState.Controller::getPeerAddress);
        return Stream.concat(state.getFormerPeersList().stream(), gone).toList();
    }

    @Override
    public CompletableFuture<Directory> remove(int id) {
        return edit(Edit.remove(id), Editor.Outcome::directory);
    }

    @Override
    public ClusterStatus status() {
        Directory directory = roster.directory();
        List<ClusterStatus.Shard> all = shards.status();
        boolean keepersUp =
                2 * directory.keepers().replicas().stream().filter(roster::isUp).count()
                        > directory.keepers().replicas().size();
        List<Integer> reachable = directory.members().stream()
                .map(Member::id)
                .filter(roster::isUp)
                .toList();
        Map<Integer, Map<Integer, List<Integer>>> stopped = reports.stoppedAt(reachable);
        stopped.put(id(), ShardReports.ownStopped(id(), directory, all));
        return new ClusterStatus(
                reachable,
                all.stream()
                        .filter(each -> each.shard() == NO_SHARD)
                        .findFirst()
                        .orElse(new ClusterStatus.Shard(
                                NO_SHARD, 0, Replica.NOBODY, keepersUp, 0, 0, List.of(), false)),
                all.stream().filter(each -> each.shard() != NO_SHARD).toList(),
                stopped,
                reports.lostCopies(id(), all, roster),
                reports.movingMs(),
                store().log().end() - store().log().start(),
                store().freeBytes());
    }

    @Override
    public boolean isInTouchWith(int member) {
        return roster.isUp(member);
    }

    @Override
    public boolean hasCheckedDirectory() {
        return check.isDone();
    }

    @Override
    public List<Address> awaitedPeers() {
        return check.awaited();
    }

    @Override
    public boolean hasHungDisk() {
        return store().watch().isHung();
    }

    @Override
    public long diskSilentMs() {
        return store().log().silentMs();
    }

    /** Should a disk from these days come back, only a peer that is given from outside it could tell of the others. */
    @Override
    public boolean needsPeerToGrow() {
        Directory directory = roster.directory();
        List<Address> others = directory.members().stream()
                .filter(member -> member.id() != id() && directory.isActive(member.id()))
                .map(Member::peerAddress)
                .toList();
        return directory.keepers().replicas().equals(List.of(id()))
                && !others.isEmpty()
                && Collections.disjoint(others, settings.peers());
    }

    private <T> CompletableFuture<T> edit(Edit edit, Function<Editor.Outcome, T> answer) {
        CompletableFuture<T> result = new CompletableFuture<>();
        relay(edit, done -> result.complete(answer.apply(done)), result);
        return result;
    }

    /** Unlike {@code thenApply}, this fails with the cause itself. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void relay(Edit edit, Consumer<Editor.Outcome> onDone, CompletableFuture<?> onFailure) {
        editor.submit(edit).whenComplete((outcome, error) -> {
            if (error == null) {
                onDone.accept(outcome);
            } else {
                onFailure.completeExceptionally(error);
            }
        });
    }

    /** A peer's newer directory may come before the log is read, and then waits for that. */
    private NodeStore store() {
        return readBack.join();
    }

    private void listen() {
        Address advertised = roster.directory().member(id()).orElseThrow().peerAddress();
        Address given = requireNonNullElse(settings.listen(), advertised);
        mesh.join(
                roster.state().getCluster(), given.port() == 0 ? new Address(given.host(), advertised.port()) : given);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // it cannot fail
    private void beginOnce() {
        if (begun) {
            return;
        }
        begun = true;
        reviewCheck();
        if (!check.isDone() && Roster.hasOneKeeper(roster.directory())) {
            LOG.warn(
                    "This disk may be older than the cluster, so nothing is served until {} have answered",
                    check.awaited());
        }
        shards.start(store(), platform::randomLong, this::openMachine);
        publish();
        shards.loaded().thenRun(() -> loop().execute(requireNonNull(handler)::onLoaded));
        loop().every(UPKEEP_MS, MILLISECONDS, this::upkeep);
        loop().every(DiskWatch.TICK_MS, MILLISECONDS, store().watch()::tick);
    }

    private ShardMachine openMachine(Replica replica) {
        if (replica.shard() != NO_SHARD) {
            return requireNonNull(handler).openShard(replica);
        }
        keeper = new DirectoryMachine(replica, this::adopt);
        return keeper;
    }

    private void adopt(DirectoryState newer) {
        long known = roster.directory().version();
        if (newer.getVersion() <= known || discarding) {
            return;
        }
        Directory directory = Directories.view(newer);
        if (directory.member(id()).isEmpty() || directory.gone().contains(id())) {
            onUnlisted(directory, known == 0);
            return;
        }
        roster.adopt(newer);
        store().saveDirectory(fileOf(newer));
        if (known == 0) {
            listen();
        }
        if (begun) {
            publish();
        } else {
            beginOnce();
        }
    }

    private DirectoryFile fileOf(DirectoryState directory) {
        return DirectoryFile.newBuilder()
                .setMember(id())
                .setDirectory(directory)
                .setRecoveryMark(recoveryMark())
                .build();
    }

    /** Only a controller that has a directory is linked to members, and so hears of a mark. */
    private void onRecoveryMark(long mark) {
        if (roster.raiseRecoveryMark(mark)) {
            editor.giveUpSettings();
            store().saveDirectory(fileOf(roster.state()));
            if (begun) {
                requireNonNull(handler).onRecovery();
            }
        }
    }

    /**
     * A founder with an old disk that nobody could reach at its start takes itself for the whole cluster. What it has decided
     * since then is no part of the real one's history, and must not reach it.
     */
    private void onPeersDirectory(DirectoryState theirs) {
        Directory own = roster.directory();
        boolean theyAreAlone = theirs.getKeepers().getIdsCount() == 1;
        if ((own.version() != 0 && theirs.getCluster() != roster.state().getCluster())
                || Mesh.areTwins(theirs.getBornWallMs(), roster.state().getBornWallMs())) {
            LOG.error("A peer belongs to another cluster, or was created with other members, shards or settings");
        } else if (keeper != null && keeper.leads() && Roster.hasOneKeeper(own) && !theyAreAlone) {
            if (!discarding) {
                discarding = true;
                store().discardAndStop(
                                fileOf(theirs),
                                "this controller has served alone from a disk that is older than its cluster's other members."
                                        + " Its shards are set aside, and it will copy theirs when it is started again");
            }
        } else if (own.version() == 0 || Roster.hasOneKeeper(own) || !theyAreAlone) {
            adopt(theirs);
        }
    }

    private void onCompared(Address peer) {
        check.onCompared(peer);
        reviewCheck();
    }

    private void reviewCheck() {
        if (begun) {
            check.review();
        }
        if (check.isDone()) {
            mesh.dropSeeds();
        }
    }

    private void onUnlisted(Directory directory, boolean joining) {
        if (!joining || directory.gone().contains(id())) {
            RemovedException removed = new RemovedException(id());
            platform.fail(requireNonNull(removed.getMessage()), removed);
        } else if (directory.version() != unlistedInVersion) {
            unlistedInVersion = directory.version();
            LOG.warn("Controller {} is not a member of this cluster; waiting until it is added", id());
        }
    }

    private void connect() {
        Directory directory = roster.directory();
        Map<Integer, Address> peers = new TreeMap<>();
        directory.members().stream()
                .filter(member -> member.id() != id() && !directory.gone().contains(member.id()))
                .forEach(member -> peers.put(member.id(), member.peerAddress()));
        mesh.connect(peers);
    }

    private void publish() {
        connect();
        Directory directory = roster.directory();
        requireNonNull(handler).onDirectory(directory);
        shards.onDirectory(directory);
        editor.onDirectory(roster.state());
        confirmations.proceed();
    }

    private void upkeep() {
        long nowMs = loop().nowMs();
        roster.tick(nowMs);
        reviewCheck();
        reports.tick(roster.directory(), nowMs);
        confirmations.tick();
        if (keeper != null && keeper.leads()) {
            keeper.catchUpWith(roster.state());
            roster.declaredGone().forEach(id -> editor.suggest(Edit.gone(id)));
            if (needsPeerToGrow()) {
                return;
            }
            new Balancer(roster.directory(), status(), id -> roster.downMs(id, nowMs), requireNonNull(handler))
                    .next()
                    .ifPresent(editor::suggest);
        }
    }

    private void offer(int to, DirectoryState next) {
        route(
                to,
                PeerMessage.newBuilder()
                        .setShard(NO_SHARD)
                        .setProposeDirectory(next)
                        .setRecoveryMark(recoveryMark())
                        .build());
    }

    private void route(int to, PeerMessage message) {
        if (to == id()) {
            deliver(to, message);
        } else {
            mesh.send(to, message);
        }
    }

    private void deliver(int from, PeerMessage message) {
        int shard = message.getShard();
        if (message.getRecoveryMark() > recoveryMark()) {
            loop().execute(() -> onRecoveryMark(message.getRecoveryMark()));
        }
        if (message.hasApplication()) {
            loopOf(shard).execute(() -> requireNonNull(handler).onMessage(from, shard, message.getApplication()));
        } else if (message.hasDirectory()) {
            loop().execute(() -> onPeersDirectory(message.getDirectory()));
        } else if (message.hasProposeDirectory()) {
            loop().execute(() -> {
                if (keeper != null && message.getRecoveryMark() >= recoveryMark()) {
                    keeper.onOffer(dated(message.getProposeDirectory()));
                }
            });
        } else if (message.hasVoteThoughEmpty()) {
            loop().execute(() -> store().afterSaved(loop(), () -> shards.deliver(from, message)));
        } else if (message.hasConfirmQuestion()) {
            loop().execute(() -> prove(from, message.getConfirmQuestion()));
        } else if (message.hasConfirmAnswer()) {
            loop().execute(() -> confirmations.onAnswer(message.getConfirmAnswer()));
        } else {
            shards.deliver(from, message);
        }
    }

    /** A lone keeper may be a founder on an old disk, which must still be able to hear of the real cluster. */
    private DirectoryState dated(DirectoryState next) {
        return next.getBornWallMs() == 0 && next.getKeepers().getIdsCount() > 1
                ? next.toBuilder().setBornWallMs(platform.wallMs()).build()
                : next;
    }

    private void prove(int asker, long question) {
        if (keeper != null) {
            keeper.afterProof(question, () -> {
                ConfirmAnswer.Builder answer = ConfirmAnswer.newBuilder()
                        .setQuestion(question)
                        .setDirectoryVersion(roster.directory().version());
                route(
                        asker,
                        PeerMessage.newBuilder()
                                .setShard(NO_SHARD)
                                .setConfirmAnswer(answer)
                                .build());
            });
        }
    }

    private final class Peers implements MeshHandler {
        @Override
        public void onMessage(int from, PeerMessage message) {
            if (!roster.isGone(from) && message.getShard() < roster.directory().shardCount()) {
                deliver(from, message);
            }
        }

        @Override
        public void onPeersChanged(List<Integer> up, List<Integer> linked) {
            reports.onPeersChanged(up);
            roster.setPeers(up, linked);
            shards.forEach(ShardReplica::onPeersChanged);
            LOG.info("In touch with controllers {}", up);
        }

        @Override
        public void onReconnected(int peer) {
            shards.forEach(replica -> replica.onReconnected(peer));
        }

        @Override
        public void onNotice(int from, Link link, Notice notice) {
            onRecoveryMark(notice.getRecoveryMark());
            reports.onNotice(from, notice);
            if (notice.hasDirectory()) {
                roster.completed(notice.getDirectory()).ifPresent(ClusterNode.this::onPeersDirectory);
            } else {
                roster.onNotice(from, link, notice, loop().nowMs());
            }
            if (notice.getWantsDirectory()) {
                link.send(PeerMessage.newBuilder()
                        .setShard(NO_SHARD)
                        .setDirectory(roster.state())
                        .build()
                        .toByteArray());
            }
            if (notice.getDirectoryVersion() <= directoryVersion()) {
                roster.directory().member(from).map(Member::peerAddress).ifPresent(ClusterNode.this::onCompared);
            }
        }

        @Override
        public void onSeedNotice(Address seed, Link link, Notice notice) {
            Optional<DirectoryState> theirs =
                    notice.hasDirectory() ? roster.completed(notice.getDirectory()) : Optional.empty();
            theirs.ifPresent(ClusterNode.this::onPeersDirectory);
            if (theirs.isPresent() || notice.getDirectoryVersion() <= directoryVersion()) {
                onCompared(seed);
            } else if (!check.hasCompared(seed) || directoryVersion() == 0) {
                roster.fetch(link, loop().nowMs());
            }
        }

        @Override
        public void onCaller(Hello caller, Link link) {
            loop().execute(() -> {
                if (roster.wantsDirectoryOf(caller, loop().nowMs())) {
                    link.send(
                            notice().toBuilder().setWantsDirectory(true).build().toByteArray());
                }
            });
        }

        @Override
        public long directoryVersion() {
            return roster.directory().version();
        }

        @Override
        public long bornWallMs() {
            return roster.state().getBornWallMs();
        }

        @Override
        public void onFetch(Link link, ByteString knownSettings) {
            loop().execute(() -> link.send(notice().toBuilder()
                    .setDirectory(roster.stateFor(knownSettings))
                    .build()
                    .toByteArray()));
        }

        @Override
        public Notice notice() {
            Notice.Builder notice = roster.notice();
            ShardReports.describe(id(), roster.directory(), shards.status(), notice);
            return notice.build();
        }
    }
}
