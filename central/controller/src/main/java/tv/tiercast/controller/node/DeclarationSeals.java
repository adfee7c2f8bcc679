package tv.tiercast.controller.node;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/** Seals declarations under a live ticket key, so that a site can hand back a lost one and cannot make one up. */
public final class DeclarationSeals {
    private final List<HashFunction> sealers;

    DeclarationSeals(List<TicketKey> keys) {
        sealers = keys.stream()
                .sorted(Comparator.comparingInt(TicketKey::getId))
                .map(DeclarationSeals::sealerFrom)
                .toList();
    }

    public Declaration sealed(int site, Declaration declaration) {
        return declaration.toBuilder()
                .setSeal(sealOf(sealers.get(sealers.size() - 1), site, declaration))
                .build();
    }

    public boolean isGenuine(int site, Declaration declaration) {
        return sealers.stream().anyMatch(sealer -> sealOf(sealer, site, declaration) == declaration.getSeal());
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
        copies.forEach(copy -> byOriginal.put(copy.toBuilder().clearSeal().build(), copy));
        Budget.Builder next = budget.toBuilder().clearDeclarations();
        budget.getDeclarationsList()
                .forEach(one -> next.addDeclarations(
                        byOriginal.getOrDefault(one.toBuilder().clearSeal().build(), one)));
        return next.build();
    }

    /** It leaves out what time and the site's share make of a declaration. */
    private static long sealOf(HashFunction sealer, int site, Declaration declaration) {
        Declaration.Builder asked = declaration.toBuilder().clearSeal().clearFoundNothing();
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

    private static HashFunction sealerFrom(TicketKey key) {
        ByteBuffer derived = ByteBuffer.wrap(Hashing.hmacSha256(key.getSecret().toByteArray())
                .hashString("tiercast declaration", StandardCharsets.US_ASCII)
                .asBytes());
        return Hashing.sipHash24(derived.getLong(), derived.getLong());
    }
}
