package tv.tiercast.api.setup;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.model.Founding;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.api.wire.MemberAddresses;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.replication.Member;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.keys.Revocation;
import tv.tiercast.runtime.keys.SecretFiles;
import tv.tiercast.runtime.keys.SiteIssuer;

/**
 * The operator's folder of keys. It stays on the operator's machine; each node gets only its own
 * subfolder.
 *
 * <pre>
 * ca/              the certificate authority
 * controller-N/    a controller's certificate, any issuer for sites, and what founds the cluster
 * NAME/            an enrolled agent, forwarder or monitor
 * cluster.json     a client profile with the operator role
 * read-only.json   a client profile that can change nothing
 * </pre>
 */
public final class ClusterKeys {
    public static final int DEFAULT_DAYS = 365;
    static final String FOUNDING = "founding.json";

    private static final String AUTHORITY = Pki.FOLDER;

    private final Path folder;
    private final Pki pki;

    private ClusterKeys(Path folder, Pki pki) {
        this.folder = folder;
        this.pki = pki;
    }

    public static ClusterKeys open(Path folder) {
        if (!Files.isDirectory(folder.resolve(AUTHORITY))) {
            throw new BadInputException(folder + " is not a folder that 'tiercast keys create' made");
        }
        return new ClusterKeys(folder, Pki.open(folder.resolve(AUTHORITY)));
    }

    /** Makes every key that a new cluster needs. It never replaces an earlier cluster's. */
    public static ClusterKeys create(Path folder, List<Member> controllers) {
        return create(folder, controllers, false);
    }

    public static ClusterKeys create(Path folder, List<Member> controllers, boolean enrolsSites) {
        Member.requireOwnPorts(controllers);
        ClusterKeys keys = new ClusterKeys(folder, Pki.create(folder.resolve(AUTHORITY)));
        if (enrolsSites) {
            keys.letControllersEnrolSites();
        }
        Founding.Builder founding = Founding.newBuilder().setFormat(JsonFiles.FORMAT);
        controllers.forEach(member -> founding.addControllers(MemberAddresses.toMessage(member)));
        founding.addTokens(keys.newProfile(keys.profile(), controllers, "operator", Role.OPERATOR));
        founding.addTokens(keys.newProfile(keys.readOnlyProfile(), controllers, "read-only", Role.READ_ONLY));
        List<TicketKey> masters = List.of(MasterKeys.generate(1, new SecureRandom()::nextLong));
        MasterKeys.write(folder.resolve(MasterKeys.FILE_NAME), masters);
        for (Member member : controllers) {
            Path own = keys.enrol(
                    Identity.Role.CONTROLLER, controllerName(member.id()), SiteSet.ALL, MemberAddresses.hosts(member));
            JsonFiles.write(own.resolve(FOUNDING), founding.build());
            MasterKeys.write(own.resolve(MasterKeys.FILE_NAME), masters);
        }
        return keys;
    }

    /** From now on, each controller's new keys come with a {@link SiteIssuer}. */
    public void letControllersEnrolSites() {
        SecretFiles.write(enrolmentMark(), "");
    }

    public Path controllerKeys(int id) {
        return folder.resolve(controllerName(id));
    }

    /** A controller that has whole keys keeps them. It gets the profiles, whose tokens it then accepts without a quorum. */
    public Path enrolController(Member member) {
        String name = controllerName(member.id());
        Path own = locked(() -> damage(name) == null
                ? folder.resolve(name)
                : issue(
                        new Identity(Identity.Role.CONTROLLER, name, SiteSet.ALL),
                        MemberAddresses.hosts(member),
                        DEFAULT_DAYS));
        profiles().forEach(file -> ClientProfile.load(file).save(own.resolve(file.getFileName())));
        return own;
    }

    /** A removed controller's number is not given again, as its certificate is still valid. */
    public int unusedId(List<Member> members) {
        int id = members.stream().mapToInt(Member::id).max().orElse(-1) + 1;
        while (Files.exists(controllerKeys(id)) || Files.exists(issueMark(controllerName(id)))) {
            id++;
        }
        return id;
    }

    /** Returns the folder to give that node as {@code --keys}. */
    public Path enrol(Identity.Role role, String name, SiteSet sites, List<String> hosts) {
        return enrol(new Identity(role, name, sites), hosts, DEFAULT_DAYS, false);
    }

    /** The same for a node of the lab, which every run with this folder makes anew. */
    public Path enrolForOneRun(Identity.Role role, String name, SiteSet sites) {
        return enrol(new Identity(role, name, sites), List.of(), DEFAULT_DAYS, true);
    }

    /** A node that has that name already loses its keys only with {@code replace}. */
    public Path enrol(Identity identity, List<String> hosts, int days, boolean replace) {
        if (identity.name().equals(AUTHORITY) || !identity.name().matches("[A-Za-z0-9][\\w.-]{0,63}")) {
            throw new BadInputException("a node's name is 1 to 64 letters, digits, '.', '_' or '-', starts with a"
                    + " letter or digit, and is not '" + AUTHORITY + "'; '" + identity.name() + "' will not do");
        }
        return locked(() -> {
            Path own = folder.resolve(identity.name());
            if (!replace && Files.exists(own.resolve(Credentials.KEY))) {
                throw new BadInputException(
                        own + " already holds a node's keys. 'tiercast keys renew " + folder + " " + identity.name()
                                + "' renews them, and --replace gives that name another role, sites or hosts");
            }
            return issue(identity, hosts, days);
        });
    }

    /** Gives a node a new key and certificate, with the role, sites and hosts that it had. Its old key may be missing. */
    public Path renew(String name, int days) {
        return locked(() -> {
            Identity old = identity(name);
            awaitSecondAfter(old.issued());
            return issue(old, hostsOf(Credentials.certificateIn(folder.resolve(name))), days);
        });
    }

    /**
     * Signs a revocation of every certificate that a node has had. Any later renewal is spared.
     *
     * @param keepNewest also spare the one that is in this folder
     */
    public Revocation revoke(String name, boolean keepNewest) {
        Identity node = identity(name);
        Instant newest = node.issued();
        if (keepNewest) {
            // After half a renewal, the certificate in the folder is the very one that was to go.
            String damage = damage(name);
            if (damage != null) {
                throw new BadInputException(damage);
            }
            return pki.revoke(node.name(), newest);
        }
        Instant last = Comparators.max(newest, Instant.now().truncatedTo(ChronoUnit.SECONDS));
        awaitSecondAfter(last);
        return pki.revoke(node.name(), last.plusSeconds(1));
    }

    /** The same for a node that has no folder here, as its machine enrolled itself. */
    public Revocation revokeEnrolled(String name, Instant enrolledBefore) {
        return pki.revoke(name, enrolledBefore);
    }

    /** The enrolled nodes, controllers included. Any other folder of keys, such as a copy, is left out with a warning. */
    public List<Identity> nodes(Consumer<String> warnings) {
        List<Identity> nodes = new ArrayList<>();
        for (String name : keyFolders()) {
            try {
                nodes.add(identity(name));
            } catch (BadInputException e) {
                warnings.accept("left out: " + e.getMessage());
            }
        }
        return nodes;
    }

    /** Why a node could not start with its folder, or null if it could. */
    public @Nullable String damage(String name) {
        try {
            Credentials.load(folder.resolve(name));
            return null;
        } catch (BadInputException e) {
            return e.getMessage() + "; 'tiercast keys renew " + folder + " " + name + "' makes new keys";
        }
    }

    public Path profile() {
        return folder.resolve("cluster.json");
    }

    public Path readOnlyProfile() {
        return folder.resolve("read-only.json");
    }

    /** Those of this folder's profiles that are still there. */
    public List<Path> profiles() {
        return Stream.of(profile(), readOnlyProfile()).filter(Files::exists).toList();
    }

    /** Keeps this folder's profiles pointing at the cluster's controllers. */
    public void listInProfiles(List<Member> controllers) {
        profiles()
                .forEach(file ->
                        ClientProfile.load(file).withControllers(controllers).save(file));
    }

    /** A folder is a node's only under the name on its certificate, which is the name that links and revocations go by. */
    private Identity identity(String name) {
        Path own = folder.resolve(name);
        if (!Files.isDirectory(own)) {
            throw new BadInputException(folder + " has no node named '" + name + "'; 'tiercast keys list' names them");
        }
        Identity identity = Certificates.identityOf(Credentials.certificateIn(own));
        if (!own.normalize().equals(folder.resolve(identity.name()).normalize())) {
            throw new BadInputException(
                    own + " is no node of its own: it holds a certificate of '" + identity.name() + "'");
        }
        return identity;
    }

    private List<String> keyFolders() {
        try (Stream<Path> children = Files.list(folder)) {
            return children.filter(child -> Files.exists(child.resolve(Credentials.AUTHORITY)))
                    .map(child -> child.getFileName().toString())
                    .filter(name -> !name.equals(AUTHORITY) && !name.startsWith("."))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path issue(Identity identity, List<String> hosts, int days) {
        Path out = folder.resolve(identity.name());
        boolean controller = identity.role() == Identity.Role.CONTROLLER;
        pki.issue(identity, hosts, days, controller && Files.exists(enrolmentMark()), out);
        if (controller) {
            try {
                Files.write(issueMark(identity.name()), new byte[0]);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return out;
    }

    private Path enrolmentMark() {
        return folder.resolve(AUTHORITY).resolve("controllers-enrol-sites");
    }

    /** It outlasts the node's own folder, which an operator may tidy away. */
    private Path issueMark(String name) {
        return folder.resolve(AUTHORITY).resolve(name + ".issued");
    }

    /** Two writers at once could leave the key of one beside the certificate of the other. */
    private Path locked(Supplier<Path> writer) {
        return SecretFiles.locked(folder, writer);
    }

    private TokenHash newProfile(Path file, List<Member> controllers, String name, Role role) {
        String token = BearerTokens.generate();
        try {
            ClientProfile.of(controllers, Files.readString(pki.authorityFile()), token)
                    .save(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return BearerTokens.record(name, role, token);
    }

    /** A revocation tells certificates apart by the second of their issue. */
    private static void awaitSecondAfter(Instant second) {
        Duration left = Duration.between(Instant.now(), second.plusSeconds(1));
        Uninterruptibles.sleepUninterruptibly(Comparators.min(left, Duration.ofSeconds(1)));
    }

    private static String controllerName(int id) {
        return "controller-" + id;
    }

    private static List<String> hostsOf(X509Certificate certificate) {
        Set<Integer> dnsAndIp = Set.of(2, 7);
        try {
            return certificate.getSubjectAlternativeNames().stream()
                    .filter(name -> dnsAndIp.contains(name.get(0)))
                    .map(name -> name.get(1).toString())
                    .toList();
        } catch (CertificateParsingException e) {
            throw new BadInputException("the certificate's names cannot be read: " + e.getMessage(), e);
        }
    }
}
