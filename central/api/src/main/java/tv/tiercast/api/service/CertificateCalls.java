package tv.tiercast.api.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.CertificateRequest;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.ListedMachine.State;
import tv.tiercast.api.model.MachineCertificates;
import tv.tiercast.api.model.MachineClaim;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.api.model.NodeClaim;
import tv.tiercast.api.model.SiteMachine;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.replication.Directory;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.KeyPairs;
import tv.tiercast.runtime.keys.Revocation;
import tv.tiercast.runtime.keys.SiteIssuer;

/**
 * The machine's side of enrolment. A token only makes the caller's key the machine's, and certificates go to whoever
 * signs with that key. So a repeated enrolment is a renewal, and a renewal stores nothing.
 */
public final class CertificateCalls {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateCalls.class);

    /** A machine then asks twice or more before a revoked controller's signature stops counting. */
    private static final Duration LONGEST_SILENCE = Revocation.SITES_GRACE.dividedBy(3);

    private static final int LEAST_CALLS_IN_A_LIFE = 16;
    private static final String UNCONFIRMED = "the enrolment was not confirmed; try again";

    private final Backend backend;
    private final Credentials credentials;
    private final Path keys;
    private final EnrolmentQueue arrivals;

    public CertificateCalls(Backend backend, Credentials credentials, Path keys) {
        this.backend = backend;
        this.credentials = credentials;
        this.keys = keys;
        this.arrivals = new EnrolmentQueue(backend);
    }

    public MachineCertificates answer(CertificateRequest request, String address) {
        MachineClaim claim = claimOf(request);
        MachineRegister register = backend.machines();
        MachineRecord handedBack = EnrolmentReceipts.recordIn(claim.getReceipt());
        if (register.accepts(register.find(claim.getSite(), claim.getMachine()), claim.getSecret())) {
            useToken(claim, request.getMachineKey(), address);
            register = backend.machines();
        } else if (register.hasLost(handedBack)
                && EnrolmentReceipts.isGenuine(claim.getReceipt(), authority(), register)) {
            takeBack(handedBack, address);
            register = backend.machines();
        }
        MachineRecord machine = register.find(claim.getSite(), claim.getMachine());
        if (!machine.getEnrolled().getKeyHash().equals(MachineRegister.hash(request.getMachineKey()))
                || hasLinkedSuccessor(machine)) {
            throw refusalOfStranger(claim, machine, register);
        }
        requireAllowed(claim, machine, register.stateOf(machine));
        Duration life = Duration.ofSeconds(machine.getEnrolled().getTerms().getCertificatesLastS());
        MachineCertificates.Builder answer = MachineCertificates.newBuilder()
                .setAuthority(Certificates.pem(authority()))
                .addAllControllers(controllers())
                .setAskAgainS((int) Math.min(life.toSeconds() / LEAST_CALLS_IN_A_LIFE, LONGEST_SILENCE.toSeconds()));
        for (NodeClaim node : claim.getNodesList()) {
            PublicKey key = keyIfDue(node, life, register);
            if (key != null) {
                answer.addCertificatesBuilder()
                        .setRole(node.getRole())
                        .setChain(sign(machine, node.getRole(), key, life, address));
            }
        }
        if (answer.getCertificatesCount() > 0) {
            answer.setReceipt(EnrolmentReceipts.of(machine, requireIssuer()));
        }
        return answer.build();
    }

    X509Certificate authority() {
        List<X509Certificate> chain = credentials.material().wholeChain();
        return chain.get(chain.size() - 1);
    }

    List<ControllerAddresses> controllers() {
        Directory directory = backend.directory();
        return directory.members().stream()
                .filter(member -> !directory.gone().contains(member.id()))
                .map(MemberAddresses::toMessage)
                .toList();
    }

    /** It is read for each use, so that a copy over the key folder needs no restart. */
    SiteIssuer requireIssuer() {
        try {
            return SiteIssuer.open(keys);
        } catch (BadInputException e) {
            throw ApiException.unanswerable("controller " + backend.id() + " cannot sign for sites (" + e.getMessage()
                    + "). Run 'tiercast keys renew DIR --enrol-sites', and copy each controller's folder to it");
        }
    }

    private static MachineClaim claimOf(CertificateRequest request) {
        PublicKey machineKey = KeyPairs.publicKey(request.getMachineKey().toByteArray());
        if (!KeyPairs.hasSigned(
                machineKey,
                request.getClaim().toByteArray(),
                request.getSignature().toByteArray())) {
            throw forbidden("the claim is not signed with the machine's key");
        }
        try {
            return MachineClaim.parseFrom(request.getClaim());
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("the claim cannot be read: " + e.getMessage(), e);
        }
    }

    private void useToken(MachineClaim claim, ByteString machineKey, String address) {
        requireIssuer();
        arrivals.offer(entry(claim.getSite(), claim.getMachine(), "used its token, from " + address), register -> {
            MachineRecord machine = register.find(claim.getSite(), claim.getMachine());
            boolean accepted = register.accepts(machine, claim.getSecret());
            if (accepted) {
                register.enrol(machine, machineKey);
            }
            return accepted;
        });
    }

    private void takeBack(MachineRecord machine, String address) {
        arrivals.offer(
                entry(machine.getSite(), machine.getName(), "handed back its lost enrolment, from " + address),
                register -> {
                    boolean lost = register.hasLost(machine);
                    if (lost) {
                        register.takeBack(machine);
                    }
                    return lost;
                });
        if (backend.machines().hasLost(machine)) {
            throw ApiException.unavailable(UNCONFIRMED);
        }
    }

    /** After a restore, a later enrolment's agent is here minutes before its machine hands that back. */
    private boolean hasLinkedSuccessor(MachineRecord machine) {
        String agent = SiteMachines.nodeName(machine.getSite(), machine.getName(), SiteMachine.Node.AGENT);
        long enrolledS = machine.getEnrolled().getWallS();
        return backend.peersNamed(agent).stream()
                .anyMatch(peer -> peer.issuer() != null && peer.issued().getEpochSecond() > enrolledS);
    }

    private AuditEntry entry(int site, String machine, String detail) {
        return AuditEntries.of(
                backend.wallMs(), "(" + SiteMachines.fullName(site, machine) + ")", AuditEntries.ENROLMENT, detail);
    }

    private static ApiException refusalOfStranger(MachineClaim claim, MachineRecord machine, MachineRegister register) {
        if (register.accepts(machine, claim.getSecret())) {
            return ApiException.unavailable(UNCONFIRMED);
        }
        String name = SiteMachines.fullName(machine.getSite(), machine.getName());
        String cause = claim.getSecret().isEmpty()
                ? "this machine is not enrolled as " + name
                        + ": another has taken its place, or the cluster has lost its enrolment"
                : "the token of " + name + " has been used, has expired, or was revoked or replaced";
        return forbidden(cause + "; 'tiercast enrolment tokens' makes a new token");
    }

    private void requireAllowed(MachineClaim claim, MachineRecord machine, State state) {
        String name = SiteMachines.fullName(machine.getSite(), machine.getName());
        if (state == State.STOPPED) {
            throw forbidden(
                    "an operator has stopped the renewals of " + name + "; 'tiercast enrolment resume' undoes that");
        }
        if (state == State.REVOKED) {
            throw forbidden("the certificates of " + name + " are revoked, so it needs a new token");
        }
        if (backend.index().find(machine.getSite()) == null) {
            throw forbidden("site " + machine.getSite() + " has been removed from the network");
        }
        List<SiteMachine.Node> allowed = machine.getEnrolled().getTerms().getRolesList();
        if (claim.getNodesCount() > allowed.size()
                || !claim.getNodesList().stream().map(NodeClaim::getRole).allMatch(allowed::contains)) {
            throw forbidden(name + " asks for a role that its token did not give");
        }
    }

    private @Nullable PublicKey keyIfDue(NodeClaim node, Duration life, MachineRegister register) {
        if (!node.hasCertificate()) {
            return KeyPairs.publicKey(node.getPublicKey().toByteArray());
        }
        X509Certificate certificate = Certificates.parse(node.getCertificate()).get(0);
        Identity held = Certificates.identityOf(certificate);
        Identity.Issuer issuer = held.issuer();
        boolean halfGone = now().plus(life.dividedBy(2)).isAfter(held.expires());
        return halfGone || issuer == null || register.isRevoked(issuer) || isOwnEarlier(issuer)
                ? certificate.getPublicKey()
                : null;
    }

    /** A controller's earlier keys are often revoked next, and by then no site should rest on them. */
    private boolean isOwnEarlier(Identity.Issuer issuer) {
        Identity own = credentials.identity();
        return issuer.controller().equals(own.name())
                && issuer.since().isBefore(own.issued())
                && !issuer.equals(requireIssuer().name());
    }

    private String sign(MachineRecord machine, SiteMachine.Node role, PublicKey key, Duration life, String address) {
        Identity node = new Identity(
                SiteMachines.roleOf(role),
                SiteMachines.nodeName(machine.getSite(), machine.getName(), role),
                SiteSet.of(IntStream.of(machine.getSite())));
        Instant enrolled = Instant.ofEpochSecond(machine.getEnrolled().getWallS());
        Instant expires = now().plus(life);
        String chain = requireIssuer().sign(node, key, enrolled, expires.minus(life.dividedBy(4)), expires);
        LOG.info("Signed for {} at {}, until {}", node.name(), address, expires);
        return chain;
    }

    /** A time that is behind would let certificates run out. */
    private Instant now() {
        return Instant.ofEpochSecond(backend.operator().expiryAfter(0) / 1000);
    }

    private static ApiException forbidden(String cause) {
        return new ApiException(403, cause);
    }
}
