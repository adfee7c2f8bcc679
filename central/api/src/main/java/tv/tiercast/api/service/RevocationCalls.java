package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.SignedRevocation;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Revocation;

/** Revoked certificates. They are settings, which every controller enforces and passes to its agents. */
public final class RevocationCalls {
    private final Backend backend;
    private final AuditLog audit;
    private final Credentials credentials;

    public RevocationCalls(Backend backend, AuditLog audit, Credentials credentials) {
        this.backend = backend;
        this.audit = audit;
        this.credentials = credentials;
    }

    public RevocationList list() {
        return list(backend.settings());
    }

    public RevocationList add(SignedRevocation request, String who) {
        Revocation added = Revocation.parse(request.getRevocation());
        if (!added.isSignedByOneOf(credentials.material().authorities())) {
            throw new BadInputException("the revocation is not signed by this cluster's authority");
        }
        String detail = added.name() + ", issued before " + added.issuedBefore();
        return list(audit.change(who, "certificate revoke", detail, settings -> {
            List<String> kept = new ArrayList<>();
            for (String text : settings.getRevocationsList()) {
                Revocation known = Revocation.parse(text);
                if (!known.name().equals(added.name())) {
                    kept.add(text);
                } else if (known.issuedBefore().isAfter(added.issuedBefore())) {
                    throw ApiException.conflict("the certificates of " + known.name() + " from before "
                            + known.issuedBefore() + " are revoked already, and that cannot be undone");
                }
            }
            if (kept.size() >= Revocation.MAX_NAMES) {
                throw ApiException.conflict(
                        "the certificates of " + Revocation.MAX_NAMES + " nodes are revoked already");
            }
            kept.add(added.toText());
            return settings.toBuilder()
                    .clearRevocations()
                    .addAllRevocations(kept)
                    .build();
        }));
    }

    private static RevocationList list(Settings settings) {
        RevocationList.Builder list = RevocationList.newBuilder();
        settings.getRevocationsList().stream()
                .map(Revocation::parse)
                .collect(Collectors.toMap(
                        Revocation::name, known -> known.issuedBefore().toEpochMilli(), Math::max, TreeMap::new))
                .forEach(
                        (name, wallMs) -> list.addRevokedBuilder().setName(name).setIssuedBeforeWallMs(wallMs));
        return list.build();
    }
}
