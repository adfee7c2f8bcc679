package tv.tiercast.api.enrol;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.MachineCertificates;
import tv.tiercast.api.model.NodeCertificate;
import tv.tiercast.api.model.NodeClaim;
import tv.tiercast.api.model.SiteMachine.Node;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.KeyPairs;

/** One node's subfolder of {@link MachineKeys}, for the length of one request. */
final class NodeKeys {
    private static final Logger LOG = LoggerFactory.getLogger(NodeKeys.class);

    private final Path folder;
    private final Node role;
    private final KeyPair pair;
    private final Credentials.@Nullable Material held;

    private NodeKeys(Path machine, Node role, KeyPair pair, Credentials.@Nullable Material held) {
        this.folder = folderOf(machine, SiteMachines.roleOf(role));
        this.role = role;
        this.pair = pair;
        this.held = held;
    }

    static Path folderOf(Path machine, Identity.Role role) {
        return machine.resolve(Ascii.toLowerCase(role.name()));
    }

    /** A new key, which is saved only with its certificate. */
    static NodeKeys fresh(Path machine, Node role) {
        return new NodeKeys(machine, role, KeyPairs.generate(), null);
    }

    static NodeKeys held(Path machine, Node role) {
        try {
            Credentials.Material held = Credentials.load(folderOf(machine, SiteMachines.roleOf(role)))
                    .material();
            return new NodeKeys(machine, role, new KeyPair(held.certificate().getPublicKey(), held.key()), held);
        } catch (BadInputException e) {
            LOG.warn("Making new keys: {}", e.getMessage());
            return fresh(machine, role);
        }
    }

    void requireVacant() {
        if (Files.exists(folder.resolve(Credentials.KEY))) {
            throw new BadInputException(folder + " already holds a node's keys; move them, or choose another folder");
        }
    }

    boolean isSignedBy(int controller) {
        Identity.Issuer issuer = held == null ? null : Certificates.issuerOf(held.certificate());
        return issuer != null && issuer.controller().equals("controller-" + controller);
    }

    NodeClaim claim() {
        NodeClaim.Builder claim = NodeClaim.newBuilder().setRole(role);
        return held == null
                ? claim.setPublicKey(ByteString.copyFrom(pair.getPublic().getEncoded()))
                        .build()
                : claim.setCertificate(Certificates.pem(held.certificate())).build();
    }

    void take(MachineCertificates answer) {
        for (NodeCertificate signed : answer.getCertificatesList()) {
            if (signed.getRole() != role) {
                continue;
            }
            if (held == null) {
                Credentials.save(folder, pair.getPrivate(), signed.getChain(), answer.getAuthority());
            } else {
                Credentials.saveRenewal(folder, held, signed.getChain());
            }
        }
    }
}
