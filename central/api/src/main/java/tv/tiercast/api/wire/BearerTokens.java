package tv.tiercast.api.wire;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.TokenHash;

/** API tokens: 256 random bits, of which the cluster keeps only a hash. */
public final class BearerTokens {
    private static final SecureRandom RANDOM = new SecureRandom();

    private BearerTokens() {}

    public static String generate() {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        return "tct_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    public static ByteString hash(String token) {
        return ByteString.copyFrom(
                Hashing.sha256().hashString(token, StandardCharsets.UTF_8).asBytes());
    }

    /** Only who has the token or its hash can work this out, so a site cannot claim that a live one was revoked. */
    public static long mark(TokenHash token) {
        return Hashing.hmacSha256(token.getSha256().toByteArray())
                .hashString(
                        "revoked" + (token.getKeptWallMs() == 0 ? "" : token.getKeptWallMs()), StandardCharsets.UTF_8)
                .asLong();
    }

    public static TokenHash record(String name, Role role, String token) {
        return TokenHash.newBuilder()
                .setName(name)
                .setRole(role)
                .setSha256(hash(token))
                .build();
    }
}
