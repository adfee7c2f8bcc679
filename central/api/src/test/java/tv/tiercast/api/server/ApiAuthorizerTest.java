package tv.tiercast.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.Endpoint;
import tv.tiercast.api.wire.Endpoints;

class ApiAuthorizerTest {
    private static final String READER = "Bearer reader";
    private static final String OPERATOR = "Bearer operator";

    private final AtomicLong nowNanos = new AtomicLong();
    private final ApiAuthorizer gate = new ApiAuthorizer(
            () -> Access.newBuilder()
                    .addTokens(BearerTokens.record("r", Role.READ_ONLY, "reader"))
                    .addTokens(BearerTokens.record("o", Role.OPERATOR, "operator"))
                    .build(),
            () -> {},
            token -> {},
            nowNanos::get);

    @Test
    void oneTokensFloodHoldsUpNeitherOthersNorItsOwnBudgets() {
        for (int i = 0; i < Endpoint.Kind.READ.callsPerSecond; i++) {
            assertThat(pass(Endpoint.Kind.READ, OPERATOR)).isEqualTo("o");
        }
        assertThatThrownBy(() -> pass(Endpoint.Kind.READ, OPERATOR)).hasMessageContaining("1000 such calls a second");
        assertThat(pass(Endpoint.Kind.READ, READER)).isEqualTo("r");
        assertThat(pass(Endpoint.Kind.BUDGET, OPERATOR)).isEqualTo("o");
        nowNanos.addAndGet(1_000_000_000);
        assertThat(pass(Endpoint.Kind.READ, OPERATOR)).isEqualTo("o");
    }

    @Test
    void lookUpsOfViewersLeaveTheStatusItsPlaces() {
        Supplier<String> call = () -> pass(Endpoints.STATUS.kind(), READER);
        for (int i = 0; i < Endpoints.VIEWER.kind().callsAtOnce; i++) {
            Supplier<String> inner = call;
            call = () -> gate.run(Endpoints.VIEWER.kind(), inner);
        }
        assertThat(call.get()).isEqualTo("r");
    }

    @Test
    void aThirdStudyAtOnceIsRefusedAndItsPlaceIsNotLost() {
        assertThatThrownBy(() -> gate.run(
                        Endpoint.Kind.STUDY,
                        () -> gate.run(Endpoint.Kind.STUDY, () -> pass(Endpoint.Kind.STUDY, READER))))
                .hasMessageContaining("2 such calls at once");
        assertThat(pass(Endpoint.Kind.STUDY, READER)).isEqualTo("r");
    }

    @Test
    void theWarmUpTokenOpensNothingButBudgets() {
        String warmUp = "Bearer " + gate.warmUpToken();
        assertThat(pass(Endpoint.Kind.BUDGET, warmUp)).isEqualTo(ApiAuthorizer.WARM_UP);
        assertThatThrownBy(() -> pass(Endpoint.Kind.READ, warmUp)).hasMessageContaining("not one of this cluster's");
    }

    @Test
    void oneAddressCannotUseUpTheHealthChecks() {
        for (int i = 0; i < Endpoint.Kind.OPEN.callsPerSecond; i++) {
            pass(Endpoint.Kind.OPEN, "");
        }
        assertThatThrownBy(() -> pass(Endpoint.Kind.OPEN, "")).hasMessageContaining("such calls a second");
        assertThat(gate.admit(Endpoint.Kind.OPEN, null, () -> false, "192.0.2.2"))
                .isEqualTo("192.0.2.2");
    }

    private String pass(Endpoint.Kind kind, String authorization) {
        String name = gate.admit(kind, authorization, () -> false, "192.0.2.1");
        return gate.run(kind, () -> name);
    }
}
