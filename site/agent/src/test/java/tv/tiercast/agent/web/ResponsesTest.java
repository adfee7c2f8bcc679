package tv.tiercast.agent.web;

import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResponsesTest {
    @Test
    void refusalsCarryTheHeadersThatHttpRequires() {
        assertThat(Responses.of(new Rejection(METHOD_NOT_ALLOWED, "use POST"))
                        .headers()
                        .get("Allow"))
                .isEqualTo("POST");
        assertThat(Responses.of(new Rejection(UNAUTHORIZED, "no ticket"))
                        .headers()
                        .get("WWW-Authenticate"))
                .isEqualTo("Bearer");
    }
}
