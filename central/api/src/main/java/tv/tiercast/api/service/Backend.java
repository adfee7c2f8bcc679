package tv.tiercast.api.service;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.Access;
import tv.tiercast.controller.ControllerNode;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.replication.Cluster;
import tv.tiercast.replication.Directory;
import tv.tiercast.runtime.Identity;

/** The controller as the API's threads use it: blocking calls, and its settings ready parsed. */
public final class Backend {
    private static final long LONGEST_WAIT_S = 9;

    private record Parsed(Settings settings, SiteIndex index, Access access) {}

    private final ControllerNode node;
    private final SweepQueue sweeps = new SweepQueue(Duration.ofSeconds(LONGEST_WAIT_S));
    private volatile @Nullable Parsed parsed;

    public Backend(ControllerNode node) {
        this.node = node;
    }

    public int id() {
        return node.cluster().id();
    }

    SweepQueue sweeps() {
        return sweeps;
    }

    Operator operator() {
        return node.operator();
    }

    long wallMs() {
        return operator().wallMs();
    }

    public List<String> enforcedRevocations() {
        return node.revocations();
    }

    List<Identity> peersNamed(String name) {
        return node.peersNamed(name);
    }

    boolean recover() {
        return node.recover();
    }

    boolean isRecovering() {
        return node.isRecovering();
    }

    Set<Long> tokensRevokedAtSites() {
        return node.revokedTokens();
    }

    Cluster cluster() {
        return node.cluster();
    }

    Directory directory() {
        Directory directory = node.directory();
        if (directory == null) {
            throw notJoined();
        }
        return directory;
    }

    /** Waits until {@link #settings} and {@link #directory} hold all that was committed before; false if that is in doubt. */
    public boolean confirm(long patienceMs) {
        return await(cluster().confirm().completeOnTimeout(false, patienceMs, TimeUnit.MILLISECONDS));
    }

    public long configVersion() {
        return settings().getConfig().getVersion();
    }

    /** This controller's copy. The server has it confirmed wherever an answer rests on it. */
    Settings settings() {
        return parsed().settings();
    }

    SiteIndex index() {
        return parsed().index();
    }

    /** The first few sites' numbers. */
    public List<Integer> someSites(int count) {
        return index().all().stream().limit(count).map(SiteConfig::getId).toList();
    }

    public Access access() {
        return parsed().access();
    }

    MachineRegister machines() {
        Parsed now = parsed();
        return new MachineRegister(now.settings(), now.access(), wallMs());
    }

    /** Unlike the name, it is never given to another token. It tells nothing of the token or its mark. */
    long tokenId(String name) {
        return access().getTokensList().stream()
                .filter(token -> token.getName().equals(name))
                .mapToLong(token -> Hashing.sha256()
                        .hashBytes(token.getSha256().toByteArray())
                        .asLong())
                .findFirst()
                .orElseThrow(ApiException::revokedToken);
    }

    int shardOf(int site) {
        return site % operator().shardCount();
    }

    /** Waits for one of the controller's futures, and throws what it failed with. */
    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get(LONGEST_WAIT_S, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        } catch (TimeoutException e) {
            throw ApiException.unavailable("the cluster did not answer within " + LONGEST_WAIT_S + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw ApiException.unavailable("the controller is stopping");
        }
    }

    static Access accessOf(Settings settings) {
        try {
            return Access.parseFrom(settings.getAccess());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the cluster's tokens cannot be read", e);
        }
    }

    private Parsed parsed() {
        Settings settings = operator().settings();
        if (settings.getRevision() == 0) {
            throw notJoined();
        }
        Parsed last = parsed;
        if (last == null || last.settings().getRevision() != settings.getRevision()) {
            SiteIndex index = last != null
                            && last.index().config().getVersion()
                                    == settings.getConfig().getVersion()
                    ? last.index()
                    : new SiteIndex(settings.getConfig());
            last = new Parsed(settings, index, accessOf(settings));
            parsed = last;
        }
        return last;
    }

    private ApiException notJoined() {
        return ApiException.unavailable("controller " + id() + " has not yet joined its cluster; see its /readyz");
    }

    public boolean hasLostHistory() {
        return settings().getGeneration() != 0;
    }
}
