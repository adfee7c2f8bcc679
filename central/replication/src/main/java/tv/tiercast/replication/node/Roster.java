package tv.tiercast.replication.node;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.directory.Directories;
import tv.tiercast.replication.directory.Edit;
import tv.tiercast.replication.directory.SettingsDifferences;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.replication.wire.Hello;
import tv.tiercast.replication.wire.Notice;
import tv.tiercast.replication.wire.PeerMessage;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Document;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.OperationFailedException;

/**
 * What this controller knows of the others: the newest directory, who is up and who is gone. Only
 * committed directories are passed on, so any peer's will do. The control loop writes; any loop reads.
 */
final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
    private static final long FETCH_MS = 500;

    /** A process that has died must ask every replica before it works again, so shutting it out costs nothing. */
    private static final long ABSENT_IF_CLOSED_MS = 500;

    /** One that is paused or cut off could have gone on with just one of the others. */
    private static final long ABSENT_IF_SILENT_MS = 5_000;

    /** A peer that is further behind is sent the settings whole. */
    private static final int KEPT_SETTINGS = 4;

    private final int self;
    private final Map<Integer, Long> downSinceMs = new HashMap<>();
    private final Map<Integer, List<Integer>> heardBy = new TreeMap<>();
    private volatile DirectoryState state = DirectoryState.getDefaultInstance();
    private volatile Directory directory = Directories.view(state);
    private volatile List<Integer> up = List.of();
    private volatile List<Integer> linked = List.of();
    private volatile List<Integer> absent = List.of();
    private volatile List<Integer> declaredGone = List.of();
    private volatile long announcedVersion;
    private volatile long recoveryMark;
    private @Nullable Long fetchedMs;

    /** The newest first. Only the control loop uses them. */
    private List<Document> recentSettings = List.of(Document.EMPTY);

    Roster(int self) {
        this.self = self;
    }

    DirectoryState state() {
        return state;
    }

    Directory directory() {
        return directory;
    }

    boolean hasNewestDirectory() {
        return announcedVersion <= directory.version();
    }

    long recoveryMark() {
        return recoveryMark;
    }

    /** Tells whether it is news. */
    boolean raiseRecoveryMark(long mark) {
        long before = recoveryMark;
        recoveryMark = Math.max(before, mark);
        return mark > before;
    }

    boolean isUp(int member) {
        return member == self || (up.contains(member) && !isGone(member));
    }

    boolean isGone(int member) {
        return declaredGone.contains(member) || directory.gone().contains(member);
    }

    boolean isAbsent(int member) {
        return absent.contains(member) && !isUp(member);
    }

    /** 0 if it is up. */
    long downMs(int member, long nowMs) {
        return nowMs - downSinceMs.getOrDefault(member, nowMs);
    }

    /** Declared gone, but not yet in the directory. */
    List<Integer> declaredGone() {
        return declaredGone;
    }

    /** Called by the loop that reads the peers' links. */
    void setPeers(List<Integer> nowUp, List<Integer> nowLinked) {
        up = nowUp;
        linked = nowLinked;
    }

    void tick(long nowMs) {
        directory.members().forEach(member -> downSinceMs.putIfAbsent(member.id(), nowMs));
        downSinceMs.keySet().removeIf(id -> isUp(id) || directory.member(id).isEmpty());
        absent = downSinceMs.keySet().stream()
                .filter(id -> downMs(id, nowMs) >= (linked.contains(id) ? ABSENT_IF_SILENT_MS : ABSENT_IF_CLOSED_MS))
                .toList();
    }

    void adopt(DirectoryState newer) {
        if (!newer.getSettings().equals(state.getSettings())) {
            recentSettings = Stream.concat(Stream.of(new Document(newer.getSettings())), recentSettings.stream())
                    .limit(KEPT_SETTINGS)
                    .toList();
        }
        state = newer;
        directory = Directories.view(newer);
        fetchedMs = null;
        declareGone(List.of());
    }

    /**
     * Takes the operator's word that a member is gone, unless that is plainly wrong or fatal. The word cannot be taken back,
     * since replicas start on it. So a majority of the keepers must be in touch, if not serving, and none may hear that member.
     */
    void giveUp(int id) {
        if (isUp(id)) {
            throw new BadInputException("controller " + id + " is running; drain it instead");
        }
        heardBy.forEach((peer, heard) -> {
            if (isUp(peer) && heard.contains(id) && !isGone(id)) {
                throw new BadInputException("controller " + id + " is running, and in touch with controller " + peer);
            }
        });
        requireMajorityWithout(id);
        List<Integer> keepers = directory.keepers().replicas();
        if (keepers.stream().filter(this::isUp).count()
                <= directory.keepers().staying().size() / 2) {
            throw new OperationFailedException(
                    "controller " + self + " is in touch with too few of controllers " + keepers + " to tell whether "
                            + id + " is gone, so nothing was changed; start another of them, or ask another");
        }
        declareGone(List.of(id));
    }

    /** Two operators on two sides of a partition may each have given up the other's controller. The first word wins. */
    private void takePeersWord(int id) {
        try {
            requireMajorityWithout(id);
            declareGone(List.of(id));
        } catch (BadInputException e) {
            LOG.debug("Controller {} is not given up: {}", id, e.getMessage());
        }
    }

    private void requireMajorityWithout(int id) {
        Edit.requireMajorityWithout(
                directory,
                Stream.concat(declaredGone.stream(), Stream.of(id)).distinct().toList());
    }

    private void declareGone(List<Integer> ids) {
        List<Integer> before = declaredGone;
        declaredGone = Stream.concat(before.stream(), ids.stream())
                .filter(id ->
                        directory.member(id).isPresent() && !directory.gone().contains(id))
                .distinct()
                .toList();
        declaredGone.stream()
                .filter(id -> !before.contains(id))
                .forEach(id -> LOG.warn("Controller {} has been declared gone for good", id));
    }

    Notice.Builder notice() {
        return Notice.newBuilder()
                .setDirectoryVersion(state.getVersion())
                .setRecoveryMark(recoveryMark)
                .addAllGone(declaredGone)
                .addAllHears(up);
    }

    /** The directory for a peer whose settings have this digest. */
    DirectoryState stateFor(ByteString digest) {
        return recentSettings.stream()
                .filter(known -> !known.bytes().isEmpty() && known.digest().equals(digest))
                .findFirst()
                .map(base -> SettingsDifferences.shortened(state, recentSettings.get(0), base))
                .orElse(state);
    }

    /** The answer to a fetch, made whole. It is empty if the settings that the fetch named are no longer kept. */
    Optional<DirectoryState> completed(DirectoryState fetched) {
        return recentSettings.stream()
                .flatMap(base -> SettingsDifferences.settingsOf(fetched, base).stream())
                .findFirst()
                .map(settings -> SettingsDifferences.completed(fetched, settings));
    }

    /** Fetches a newer directory from one peer at a time. */
    void onNotice(int from, Link link, Notice notice, long nowMs) {
        heardBy.put(from, notice.getHearsList());
        if (notice.getDirectoryVersion() == directory.version()) {
            notice.getGoneList().forEach(this::takePeersWord);
        } else if (notice.getDirectoryVersion() > directory.version()) {
            announcedVersion = Math.max(announcedVersion, notice.getDirectoryVersion());
            fetch(link, nowMs);
        }
    }

    void fetch(Link link, long nowMs) {
        if (mayFetch(nowMs)) {
            link.send(PeerMessage.newBuilder()
                    .setFetchDirectory(recentSettings.get(0).digest())
                    .build()
                    .toByteArray());
        }
    }

    /** Whether to ask a controller that has dialled this one for its directory. It may be one that this one cannot dial. */
    boolean wantsDirectoryOf(Hello caller, long nowMs) {
        announcedVersion = Math.max(announcedVersion, caller.getDirectoryVersion());
        boolean stranger = directory.member(caller.getFrom()).isEmpty();
        return (caller.getDirectoryVersion() > directory.version() || (stranger && hasOneKeeper(directory)))
                && mayFetch(nowMs);
    }

    /** Once a cluster has more keepers, it never has one again. */
    static boolean hasOneKeeper(Directory directory) {
        return directory.keepers().replicas().size() == 1;
    }

    private boolean mayFetch(long nowMs) {
        boolean due = fetchedMs == null || nowMs - fetchedMs >= FETCH_MS;
        if (due) {
            fetchedMs = nowMs;
        }
        return due;
    }
}
