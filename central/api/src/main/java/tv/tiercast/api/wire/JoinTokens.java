package tv.tiercast.api.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.SecureRandom;
import java.util.Base64;
import tv.tiercast.api.model.JoinToken;
import tv.tiercast.runtime.BadInputException;

/** The text of a token with which one machine enrols. */
public final class JoinTokens {
    private static final String PREFIX = "tce1_";
    private static final int SECRET_BYTES = 24;
    private static final String DAMAGED =
            "this is not a whole enrolment token; 'tiercast enrolment tokens' makes them, and they start with "
                    + PREFIX;
    private static final SecureRandom RANDOM = new SecureRandom();

    private JoinTokens() {}

    public static ByteString newSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return ByteString.copyFrom(secret);
    }

    public static String toText(JoinToken token) {
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
    }

    public static JoinToken parse(String text) {
        String bare = text.strip();
        if (!bare.startsWith(PREFIX)) {
            throw new BadInputException(DAMAGED);
        }
        try {
            JoinToken token = JoinToken.parseFrom(Base64.getUrlDecoder().decode(bare.substring(PREFIX.length())));
            if (token.getSecret().size() != SECRET_BYTES || token.getApiAddressesCount() == 0) {
                throw new BadInputException(DAMAGED);
            }
            return token.toBuilder()
                    .setMachine(SiteMachines.checked(token.getMachine()))
                    .build();
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            throw new BadInputException(DAMAGED, e);
        }
    }
}
