package tv.tiercast.agent.viewer;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.KeptSettings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.datagram.DatagramKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.site.SiteSettings;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.viewer.TicketClaims;

/** One site's ticket keys, and the overrides of its tickets. They come from the controllers, or from the note that an earlier agent left. */
public final class Keyring {
    private static final Logger LOG = LoggerFactory.getLogger(Keyring.class);

    /** What a forwarder keeps, less room for a {@code MoveMark}. */
    private static final int MAX_NOTE_BYTES = (64 << 10) - 6;

    /** The part of {@link MemberFacts} that is written however little room there is. */
    private static final int LEAST_FACTS_BYTES = PriorityOverrides.MAX_PER_SITE + 1_024;

    public final UnrecordedTickets unrecorded = new UnrecordedTickets();

    final MemberFacts members;
    final RetiredKeys retired;

    private final int site;
    private final AwaitedKeys awaited = new AwaitedKeys();
    private final LongSupplier wallMs;
    private List<SiteKey> keys = List.of();
    private @Nullable ByteString note;
    private SiteKeys present = SiteKeys.getDefaultInstance();
    private ByteString keyBytes = ByteString.EMPTY;
    private List<Long> revokedTokens = List.of();
    private SiteKeys kept = SiteKeys.getDefaultInstance();
    private OptionalLong founding = OptionalLong.empty();
    private long version;

    private PriorityOverrides overrides = PriorityOverrides.NONE;
    private boolean doubted = true;

    public Keyring(int site, LongSupplier wallMs) {
        this.site = site;
        this.wallMs = wallMs;
        this.members = new MemberFacts();
        this.retired = new RetiredKeys(site);
    }

    public boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Whether the key of these claims may have been made since the site last heard of its keys. */
    public boolean mayLack(TicketClaims claims) {
        return keys.stream().allMatch(key -> key.id() < claims.getKeyId()) && !awaited.isGivenUp(claims);
    }

    /** The Unix time by which tickets expire. */
    public long nowS() {
        return wallMs.getAsLong() / 1_000;
    }

    public long version() {
        return version;
    }

    /** Whether the controllers may have keys that we lack. */
    public boolean doubted() {
        return doubted;
    }

    /** The keys and the facts about members, as the forwarder keeps them for the next agent. */
    public ByteString note() {
        if (note == null || members.changed() || retired.changed() || unrecorded.changed()) {
            note = keyBytes.concat(retired.writeKeys());
            note = note.concat(unrecorded.write(MAX_NOTE_BYTES - LEAST_FACTS_BYTES - note.size()));
            note = note.concat(members.write(overrides, MAX_NOTE_BYTES - note.size()));
            note = note.concat(retired.writeHolders(MAX_NOTE_BYTES - note.size()));
        }
        return keyBytes.isEmpty() ? keyBytes : note;
    }

    /** The part of the note that is about keys. It holds their secrets. */
    public ByteString keyNote() {
        ByteString keysOnly = SiteKeys.newBuilder()
                .addAllKeys(present.getKeysList())
                .build()
                .toByteString()
                .concat(retired.writeKeys());
        note = null; // the retired keys no longer say that they have changed
        return keysOnly.concat(retired.writeHolders(MAX_NOTE_BYTES - keysOnly.size()));
    }

    /** Adds the retired keys, and the secrets that the controllers have lost, from an earlier owner's {@link #keyNote}. */
    public void onKeyNote(ByteString found) {
        try {
            List<SiteKey> noted = usableIn(SiteKeys.parseFrom(found));
            set(present, noted);
            retired.add(found);
            retired.onReplaced(noted, keys);
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Site {}: the last owner's note of its keys is unreadable", site);
        }
    }

    /** Controllers number their keys past whatever a site hands back, so an earlier version is only late. */
    public void onKeys(SiteKeys sent, boolean fromLeader, long nowMs) {
        if (sent.getVersion() >= version) {
            set(sent, List.of());
            if (fromLeader) {
                awaited.onKeys(nowMs);
            }
        }
        doubted = false;
    }

    /**
     * Takes the facts about members from another agent's note. An owner has its keys from the controllers. Unless it has
     * none, it takes from the note only the secrets that they have lost.
     */
    public void onNote(ByteString found, boolean owned) {
        if (found.isEmpty()) {
            return;
        }
        try {
            SiteKeys noted = DiscardUnknownFieldsParser.wrap(SiteKeys.parser()).parseFrom(found);
            set(keys.isEmpty() || !owned ? noted : present, usableIn(noted));
            members.read(found, overridesOf(noted));
            unrecorded.read(found);
            retired.read(found);
            retired.onReplaced(usableIn(noted), keys);
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Site {}: the forwarder's note is unreadable; waiting for keys from a controller", site);
        }
    }

    /** What a genuine ticket with these claims would give; null if none could be genuine here. */
    public @Nullable Credential credential(long viewer, ByteString claimBytes) {
        return credential(viewer, claimBytes, false);
    }

    /** @param member it may watch on under a key that has been retired */
    @Nullable
    Credential credential(long viewer, ByteString claimBytes, boolean member) {
        TicketClaims claims;
        try {
            claims = TicketClaims.parseFrom(claimBytes);
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
        if (!Ticket.wellFormed(claims) || claims.getSite() != site || claims.getViewer() != viewer) {
            return null;
        }
        SiteKey key = find(claims.getKeyId());
        key = key == null && member ? retired.find(viewer, claims.getKeyId()) : key;
        if (key == null) {
            doubted = true;
            return null;
        }
        return new Credential(
                DatagramKey.of(key.secretFor(claimBytes)),
                claims.getPriority(),
                key.id(),
                claims.getIssuedUs(),
                claims.getExpiresS(),
                claims.getPort(),
                claims.getSharesStream(),
                List.copyOf(claims.getPackagesList()));
    }

    public List<Long> revokedTokens() {
        return revokedTokens;
    }

    /** What controllers that have lost their settings need back. It holds no secret. */
    public SiteKeys kept() {
        return kept;
    }

    /** That of the cluster whose keys these are. */
    public OptionalLong founding() {
        return founding;
    }

    PriorityOverrides overrides() {
        return overrides;
    }

    /** The priority that replaces that of a viewer's tickets; null if there is none. */
    @Nullable
    Priority overrideOf(long viewer) {
        Priority override = overrides.get(viewer);
        return override == null || Priorities.isValid(override) ? override : Priority.BASIC;
    }

    /** Whether the ticket has expired, is revoked or its key is retired. Its holder may watch on, but ask for nothing. */
    boolean lapsed(long viewer, Credential credential) {
        return PriorityOverrides.revokes(overrides.get(viewer)) || expired(credential);
    }

    /** Whether an operator has ruled that the viewer may have no session. */
    public boolean isStopped(long viewer) {
        return overrides.get(viewer) == PriorityOverrides.STOPPED;
    }

    /** Whether its time is up, or its key is retired. */
    boolean expired(Credential credential) {
        return hasEnded(credential.keyId(), credential.expiresS());
    }

    boolean isRetired(int keyId) {
        return find(keyId) == null;
    }

    boolean hasEnded(int keyId, long expiresS) {
        return isRetired(keyId) || (expiresS > 0 && nowS() >= expiresS);
    }

    private void set(SiteKeys sent, List<SiteKey> found) {
        // A restored cluster sends fewer, and may not have heard ours yet.
        revokedTokens = RevokedTokens.merged(revokedTokens, sent.getRevokedTokensList());
        SiteKeys next = sent.toBuilder()
                .clearRevokedTokens()
                .addAllRevokedTokens(revokedTokens)
                .clearKeys()
                .addAllKeys(sent.getKeysList().stream()
                        .map(key -> withSecret(key, found))
                        .toList())
                .build();
        ByteString bytes = next.toByteString();
        if (!bytes.equals(keyBytes)) {
            present = next;
            keyBytes = bytes;
            note = null;
            kept = next.toBuilder().clearKeys().clearRevokedTokens().build();
            SiteSettings settings = KeptSettings.in(kept);
            founding = settings == null ? OptionalLong.empty() : OptionalLong.of(settings.getFounding());
            version = next.getVersion();
            overrides = overridesOf(next);
            List<SiteKey> earlier = keys;
            keys = usableIn(next);
            retired.onReplaced(earlier, keys);
        }
    }

    private List<SiteKey> usableIn(SiteKeys sent) {
        return sent.getKeysList().stream()
                .filter(key -> !key.getSecret().isEmpty())
                .map(key -> new SiteKey(site, key))
                .toList();
    }

    /** The very ones in use, if they are the same. */
    private PriorityOverrides overridesOf(SiteKeys sent) {
        return sent.getOverrides().equals(overrides.columns()) ? overrides : new PriorityOverrides(sent.getOverrides());
    }

    /** A restored cluster can only name the keys that were made after its backup. */
    private TicketKey withSecret(TicketKey sent, List<SiteKey> found) {
        if (!sent.getSecret().isEmpty()) {
            return sent;
        }
        SiteKey held = find(sent.getId());
        held = held == null ? SiteKey.find(found, sent.getId()) : held;
        return held == null ? sent : held.toMessage();
    }

    private @Nullable SiteKey find(int id) {
        return SiteKey.find(keys, id);
    }
}
