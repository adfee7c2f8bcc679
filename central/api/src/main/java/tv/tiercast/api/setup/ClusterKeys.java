package tv.tiercast.api.setup;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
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
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.Pki;
import tv.tiercast.runtime.keys.Revocation;

/**
 * The operator's folder of keys. It stays on the operator's machine; each node gets only its own
 * subfolder.
 *
 * <pre>
 * ca/              the certificate authority
 * controller-N/    a controller's certificate, and what founds the cluster
 * NAME/            an enrolled agent, forwarder or monitor
 * cluster.json     a client profile with the operator role
 * read-only.json   a client profile that can change nothing
 * </pre>
 */
public final class ClusterKeys {
    public static final int DEFAULT_DAYS = 365;
    static final String FOUNDING = "founding.json";

    private static final String AUTHORITY = "ca";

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
        Set<Address> taken = new HashSet<>();
        controllers.stream().flatMap(MemberAddresses::addresses).forEach(address -> {
            if (!taken.add(address)) {
                throw new BadInputException(address + " is used twice; a controller takes three ports");
            }
        });
        ClusterKeys keys = new ClusterKeys(folder, Pki.create(folder.resolve(AUTHORITY)));
        Founding.Builder founding = Founding.newBuilder().setFormat(JsonFiles.FORMAT);
        controllers.forEach(member -> founding.addControllers(MemberAddresses.toMessage(member)));
        founding.addTokens(keys.newProfile(keys.profile(), controllers, "operator", Role.OPERATOR));
        founding.addTokens(keys.newProfile(keys.readOnlyProfile(), controllers, "read-only", Role.READ_ONLY));
        List<TicketKey> masters = List.of(MasterKeys.generate(1, new SecureRandom()::nextLong));
        MasterKeys.write(folder.resolve(MasterKeys.FILE_NAME), masters);
        for (Member member : controllers) {
            Path own = keys.enrolController(member);
            JsonFiles.write(own.resolve(FOUNDING), founding.build());
            MasterKeys.write(own.resolve(MasterKeys.FILE_NAME), masters);
        }
        return keys;
    }

    public Path controllerKeys(int id) {
        return folder.resolve(controllerName(id));
    }

    public Path enrolController(Member member) {
        return enrol(Identity.Role.CONTROLLER, controllerName(member.id()), SiteSet.ALL, MemberAddresses.hosts(member));
    }

    /** Returns the folder to give that node as {@code --keys}. */
    public Path enrol(Identity.Role role, String name, SiteSet sites, List<String> hosts) {
        return enrol(new Identity(role, name, sites), hosts, DEFAULT_DAYS);
    }

    public Path enrol(Identity identity, List<String> hosts, int days) {
        if (identity.name().equals(AUTHORITY) || !identity.name().matches("[A-Za-z0-9][\\w.-]{0,63}")) {
            throw new BadInputException("a node's name is 1 to 64 letters, digits, '.', '_' or '-', starts with a"
                    + " letter or digit, and is not '" + AUTHORITY + "'; '" + identity.name() + "' will not do");
        }
        Path out = folder.resolve(identity.name());
        pki.issue(identity, hosts, days, out);
        return out;
    }

    /** Gives a node a new key and certificate, with the role, sites and hosts that it had. */
    public Path renew(String name, int days) {
        Credentials old = Credentials.load(folder.resolve(name));
        awaitSecondAfter(old.identity().issued());
        return enrol(old.identity(), hostsOf(old), days);
    }

    /**
     * Signs a revocation of every certificate that a node has had. Any later renewal is spared.
     *
     * @param keepNewest also spare the one that is in this folder
     */
    public Revocation revoke(String name, boolean keepNewest) {
        if (!nodes().contains(name)) {
            throw new BadInputException(folder + " has no node named '" + name + "'; 'tiercast keys list' names them");
        }
        Instant newest = Credentials.load(folder.resolve(name)).identity().issued();
        if (keepNewest) {
            return pki.revoke(name, newest);
        }
        Instant last = Comparators.max(newest, Instant.now().truncatedTo(ChronoUnit.SECONDS));
        awaitSecondAfter(last);
        return pki.revoke(name, last.plusSeconds(1));
    }

    /** The names of the enrolled nodes, controllers included. */
    public List<String> nodes() {
        try (Stream<Path> children = Files.list(folder)) {
            return children.filter(child -> Files.exists(child.resolve(Credentials.AUTHORITY)))
                    .map(child -> child.getFileName().toString())
                    .filter(name -> !name.equals(AUTHORITY))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path profile() {
        return folder.resolve("cluster.json");
    }

    public Path readOnlyProfile() {
        return folder.resolve("read-only.json");
    }

    /** Keeps this folder's profiles, where they still are, pointing at the cluster's controllers. */
    public void listInProfiles(List<Member> controllers) {
        Stream.of(profile(), readOnlyProfile())
                .filter(Files::exists)
                .forEach(file ->
                        ClientProfile.load(file).withControllers(controllers).save(file));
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

    private static List<String> hostsOf(Credentials credentials) {
        Set<Integer> dnsAndIp = Set.of(2, 7);
        try {
            return credentials.material().certificate().getSubjectAlternativeNames().stream()
                    .filter(name -> dnsAndIp.contains(name.get(0)))
                    .map(name -> name.get(1).toString())
                    .toList();
        } catch (CertificateParsingException e) {
            throw new BadInputException("the certificate's names cannot be read: " + e.getMessage(), e);
        }
    }
}
