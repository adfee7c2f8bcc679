package tv.tiercast.controller.node;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Declaration;

/** Seals declarations under a live ticket key, so that a site can hand back a lost one and cannot make one up. */
public final class DeclarationSeals {
    private final List<HashFunction> sealers;

    DeclarationSeals(List<TicketKey> keys) {
        sealers = keys.stream().map(DeclarationSeals::sealerFrom).toList();
    }

    public Declaration sealed(int site, Declaration declaration) {
        return declaration.toBuilder()
                .setSeal(sealOf(sealers.get(sealers.size() - 1), site, declaration))
                .build();
    }

    public boolean isGenuine(int site, Declaration declaration) {
        return sealers.stream().anyMatch(sealer -> sealOf(sealer, site, declaration) == declaration.getSeal());
    }

    /** It leaves out what a budget notes of a declaration afterwards. */
    private static long sealOf(HashFunction sealer, int site, Declaration declaration) {
        Declaration.Builder asked = declaration.toBuilder()
                .clearSeal()
                .clearFoundNothing()
                .clearWithdrewWallMs()
                .clearUnreportedIn()
                .clearFenceSequence()
                .clearFenceToken();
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
