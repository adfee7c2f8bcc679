package tv.tiercast.controller.node;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * Seals declarations, so that a site can hand back a lost one and cannot make one up. One seal is under the newest ticket key.
 * A restore may lose that key, so a lasting one is under the oldest, which a backup has too.
 */
public final class DeclarationSeals {
    private final NavigableMap<Integer, HashFunction> live;
    private final NavigableMap<Integer, HashFunction> all;

    public DeclarationSeals(Settings settings) {
        live = sealersFrom(settings.getTicketKeysList());
        all = sealersFrom(List.of(settings.getFoundingKey()));
        all.putAll(sealersFrom(settings.getRetiredTicketKeysList()));
        all.putAll(live);
    }

    public Declaration sealed(int site, Declaration declaration) {
        return sealedAs(site, declaration, declaration);
    }

    /** The call, with the seals of what it will be once it is taken. */
    public Declaration sealedAs(int site, Declaration call, Declaration taken) {
        return call.toBuilder()
                .setSeal(sealOf(live.lastEntry().getValue(), site, taken))
                .setLastingSeal(sealOf(all.firstEntry().getValue(), site, taken))
                .build();
    }

    /** It counts only while the site reports after a loss. */
    public boolean hasLastingSeal(int site, Declaration declaration, boolean trustingRetired) {
        return fits(declaration.getLastingSeal(), site, declaration, trustingRetired);
    }

    public boolean isGenuine(int site, Declaration declaration, boolean trustingRetired) {
        return fits(declaration.getSeal(), site, declaration, trustingRetired);
    }

    private boolean fits(long seal, int site, Declaration declaration, boolean trustingRetired) {
        NavigableMap<Integer, HashFunction> believed = trustingRetired ? all : live;
        return believed.values().stream().anyMatch(sealer -> sealOf(sealer, site, declaration) == seal);
    }

    /** New copies of those that the newest key has not sealed. The site then has them before an older key is retired. */
    public List<Declaration> resealed(int site, List<Declaration> declarations) {
        List<Declaration> copies = new ArrayList<>();
        for (Declaration declaration : declarations) {
            Declaration copy = sealed(site, declaration);
            if (!copy.equals(declaration)) {
                copies.add(copy);
            }
        }
        return copies;
    }

    /** Puts such copies in place of their originals, where those have not changed since. */
    public static Budget replaceIn(Budget budget, List<Declaration> copies) {
        Map<Declaration, Declaration> byOriginal = new HashMap<>();
        copies.forEach(copy -> byOriginal.put(unsealed(copy).build(), copy));
        Budget.Builder next = budget.toBuilder().clearDeclarations();
        budget.getDeclarationsList()
                .forEach(one -> next.addDeclarations(
                        byOriginal.getOrDefault(unsealed(one).build(), one)));
        return next.build();
    }

    private static Declaration.Builder unsealed(Declaration declaration) {
        return declaration.toBuilder().clearSeal().clearLastingSeal();
    }

    /** It leaves out what time and the site's share make of a declaration. */
    private static long sealOf(HashFunction sealer, int site, Declaration declaration) {
        Declaration.Builder asked = unsealed(declaration).clearFoundNothing();
        if (asked.getUplinkKbps() > 0) {
            asked.clearKbps();
        }
        if (asked.getLinkReading() || asked.getExpiresWallMs() != 0) {
            asked.clearWithdrawn();
        }
        return sealer.newHasher()
                .putInt(site)
                .putBytes(asked.build().toByteArray())
                .hash()
                .asLong();
    }

    private static NavigableMap<Integer, HashFunction> sealersFrom(List<TicketKey> keys) {
        NavigableMap<Integer, HashFunction> byId = new TreeMap<>();
        keys.stream().filter(key -> !key.getSecret().isEmpty()).forEach(key -> byId.put(key.getId(), sealerFrom(key)));
        return byId;
    }

    private static HashFunction sealerFrom(TicketKey key) {
        ByteBuffer derived = ByteBuffer.wrap(Hashing.hmacSha256(key.getSecret().toByteArray())
                .hashString("tiercast declaration", StandardCharsets.US_ASCII)
                .asBytes());
        return Hashing.sipHash24(derived.getLong(), derived.getLong());
    }
}
