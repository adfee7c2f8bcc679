package tv.tiercast.api.server;

import java.nio.file.Path;
import java.util.List;
import tv.tiercast.api.service.AuditLog;
import tv.tiercast.api.service.Backend;
import tv.tiercast.api.service.CertificateCalls;
import tv.tiercast.api.service.EnrolmentCalls;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.runtime.keys.Credentials;

/** Which code answers the calls of enrolment. All need confirmed settings, so a cut-off controller signs nothing. */
final class EnrolmentRoutes {
    private EnrolmentRoutes() {}

    static List<Route<?, ?>> of(Backend backend, AuditLog audit, Credentials credentials, Path keys) {
        CertificateCalls certificates = new CertificateCalls(backend, credentials, keys);
        EnrolmentCalls enrolment = new EnrolmentCalls(backend, audit, certificates);
        return List.of(
                new Route<>(EnrolmentEndpoints.TOKENS, enrolment::issue),
                new Route<>(EnrolmentEndpoints.LIST, (choice, who) -> enrolment.list(choice)),
                new Route<>(EnrolmentEndpoints.REVOKE_TOKENS, enrolment::revokeTokens),
                new Route<>(EnrolmentEndpoints.STOP, enrolment::stop),
                new Route<>(EnrolmentEndpoints.RESUME, enrolment::resume),
                new Route<>(EnrolmentEndpoints.CERTIFICATES, certificates::answer));
    }
}
