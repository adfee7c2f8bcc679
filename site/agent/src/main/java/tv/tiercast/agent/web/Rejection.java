package tv.tiercast.agent.web;

import io.netty.handler.codec.http.HttpResponseStatus;

/** A player's call that is turned away, with the cause in words for whoever wrote the player. */
final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int status;

    Rejection(HttpResponseStatus status, String cause) {
        super(cause, null, false, false);
        this.status = status.code();
    }

    static Rejection badRequest(String cause) {
        return new Rejection(HttpResponseStatus.BAD_REQUEST, cause);
    }

    HttpResponseStatus status() {
        return HttpResponseStatus.valueOf(status);
    }
}
