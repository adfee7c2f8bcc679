package tv.tiercast.api.service;

/** A call that is answered with this HTTP status. The message names the cause, for the user. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final int status;

    private final boolean noEffect;

    public ApiException(int status, String message) {
        this(status, message, false);
    }

    private ApiException(int status, String message, boolean noEffect) {
        super(message, null, false, false);
        this.status = status;
        this.noEffect = noEffect;
    }

    static ApiException notFound(String message) {
        return new ApiException(404, message);
    }

    static ApiException conflict(String message) {
        return new ApiException(409, message);
    }

    public static ApiException unavailable(String message) {
        return new ApiException(503, message);
    }

    /** A 503 for a call that has changed nothing, and never will. */
    public static ApiException unanswerable(String message) {
        return new ApiException(503, message, true);
    }

    static ApiException revokedToken() {
        return new ApiException(401, "the token was revoked");
    }

    public boolean hasNoEffect() {
        return noEffect;
    }

    public int status() {
        return status;
    }
}
