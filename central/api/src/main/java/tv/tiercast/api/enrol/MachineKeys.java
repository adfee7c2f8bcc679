package tv.tiercast.api.enrol;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.UserPrincipal;
import java.security.KeyPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.client.ClientProfile;
import tv.tiercast.api.client.OperatorClient;
import tv.tiercast.api.model.CertificateRequest;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.JoinToken;
import tv.tiercast.api.model.MachineCertificates;
import tv.tiercast.api.model.MachineClaim;
import tv.tiercast.api.model.MachineFile;
import tv.tiercast.api.model.Profile;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.api.wire.EnrolmentEndpoints;
import tv.tiercast.api.wire.JoinTokens;
import tv.tiercast.api.wire.JsonFiles;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Folders;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.RecentLines;
import tv.tiercast.runtime.keys.Credentials;
import tv.tiercast.runtime.keys.KeyPairs;
import tv.tiercast.runtime.keys.SecretFiles;

/**
 * The key folder of a site's machine that enrols itself. Every private key is made here, and stays here.
 *
 * <pre>
 * enrolment.json   the machine's own key, with which it asks for certificates, and where the controllers are
 * joining.json     that key, until its first answer has been saved
 * ROLE/            a node's {@link Credentials}, and the agent's {@link HeardControllers}
 * </pre>
 *
 * A refusal is a {@link BadInputException}, and a cluster that cannot answer an {@link OperationFailedException}.
 */
public final class MachineKeys {
    private static final Logger LOG = LoggerFactory.getLogger(MachineKeys.class);
    static final String ENROLLED = "enrolment.json";
    private static final String JOINING = "joining.json";
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

    private final Path folder;
    private volatile MachineFile saved;

    private MachineKeys(Path folder) {
        this.folder = folder;
        saved = enrolmentIn(folder);
    }

    public static boolean isEnrolled(Path folder) {
        return Files.exists(folder.resolve(ENROLLED));
    }

    /** It needs no controller. */
    public static MachineKeys open(Path folder) {
        if (!isEnrolled(folder)) {
            throw new BadInputException(folder + " is not a folder that 'tiercast keys join' made");
        }
        return new MachineKeys(folder);
    }

    /** Enrols with new keys, unless this token has done so already. If it fails, it can be repeated. */
    public static MachineKeys join(Path folder, String token) {
        JoinToken parsed = JoinTokens.parse(token);
        ByteString hash = BearerTokens.hash(token.strip());
        SecretFiles.requireWritable(folder.resolve(ENROLLED));
        requireOwner(folder);
        return SecretFiles.locked(folder, () -> {
            if (!isEnrolled(folder) || !enrolmentIn(folder).getTokenSha256().equals(hash)) {
                enrol(folder, parsed, hash);
            }
            return new MachineKeys(folder);
        });
    }

    public int site() {
        return saved.getSite();
    }

    public String machine() {
        return saved.getMachine().getName();
    }

    public List<Identity.Role> roles() {
        return saved.getMachine().getRolesList().stream()
                .map(SiteMachines::roleOf)
                .toList();
    }

    /** What to give that node as {@code --keys}. */
    public Path folderOf(Identity.Role role) {
        return NodeKeys.folderOf(folder, role);
    }

    /** Where agents reach the controllers, as last told to any process of this machine. */
    public List<Address> sitePorts() {
        MachineFile file = saved;
        try {
            file = enrolmentIn(folder);
        } catch (BadInputException | UncheckedIOException e) {
            LOG.warn("Keeping the controllers that were known: {}", e.getMessage());
        }
        return controllers(file).stream()
                .map(controller -> Address.parse(controller.getSites()))
                .toList();
    }

    /** Asks the controllers once, and returns whether any certificate was due. A node whose keys are damaged gets new ones. */
    public boolean refresh() {
        requireOwner(folder);
        return SecretFiles.locked(folder, () -> {
            MachineFile file = enrolmentIn(folder);
            List<NodeKeys> nodes = file.getMachine().getRolesList().stream()
                    .map(role -> NodeKeys.held(folder, role))
                    .toList();
            // Only the controller that signed knows whether it has had new keys since.
            Profile.Builder profile = inTurn(
                    controllers(file).stream()
                            .collect(Collectors.toMap(ControllerAddresses::getId, ControllerAddresses::getApi)),
                    nodes.get(0)::isSignedBy);
            try (OperatorClient client = new OperatorClient(
                    new ClientProfile(profile.setCa(file.getAuthority()).build()))) {
                MachineCertificates answer =
                        client.call(EnrolmentEndpoints.CERTIFICATES, request(file, ByteString.EMPTY, nodes));
                saved = taking(answer, nodes, file);
                if (!saved.equals(file)) {
                    JsonFiles.write(folder.resolve(ENROLLED), saved);
                }
                return answer.getCertificatesCount() > 0;
            }
        });
    }

    /** Refreshes on a thread of its own, now and as often as the controllers ask, until it is closed. */
    public Closeable keepRenewed() {
        Thread thread = new Thread(this::renewUntilInterrupted, "renewal");
        thread.setDaemon(true);
        thread.start();
        return () -> {
            thread.interrupt();
            Uninterruptibles.joinUninterruptibly(thread, BETWEEN_TRIES);
        };
    }

    /** The same on this thread. It goes on after a refusal too, which an operator may lift. */
    public void renewUntilInterrupted() {
        RecentLines failures = new RecentLines();
        try {
            while (true) {
                long waitMs = TimeUnit.SECONDS.toMillis(Math.max(1, saved.getAskAgainS()));
                try {
                    if (refresh()) {
                        LOG.info("Renewed the certificates in {}", folder);
                    }
                    failures.forget();
                } catch (RuntimeException e) {
                    if (e instanceof OperationFailedException) {
                        waitMs = Math.min(waitMs, PATIENCE.toMillis());
                    }
                    if (failures.admit(
                            String.valueOf(e.getMessage()), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()))) {
                        LOG.warn("Cannot renew the certificates in {} for now: {}", folder, e.getMessage());
                    }
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(waitMs * 3 / 4, waitMs * 5 / 4));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Those of the last answer, and any others that the agent knows, by id. */
    private Collection<ControllerAddresses> controllers(MachineFile file) {
        Map<Integer, ControllerAddresses> known = new TreeMap<>();
        Iterables.concat(HeardControllers.in(folder), file.getControllersList())
                .forEach(controller -> known.put(controller.getId(), controller));
        return known.values();
    }

    /** The owner could not read the files that root would write. */
    private static void requireOwner(Path folder) {
        if (!isEnrolled(folder)) {
            return;
        }
        try {
            Path probe = Files.createTempFile(folder, ".new", "");
            UserPrincipal writer = Files.getOwner(probe);
            Files.delete(probe);
            UserPrincipal owner = Files.getOwner(folder.resolve(ENROLLED));
            if (!writer.equals(owner)) {
                throw new BadInputException(
                        "the keys in " + folder + " belong to the user " + owner.getName() + "; run this as that user");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void enrol(Path folder, JoinToken token, ByteString tokenHash) {
        Path joining = folder.resolve(JOINING);
        List<NodeKeys> nodes = token.getMachine().getRolesList().stream()
                .map(role -> NodeKeys.fresh(folder, role))
                .toList();
        if (!Files.exists(joining)) {
            if (!isEnrolled(folder)) {
                nodes.forEach(NodeKeys::requireVacant);
            }
            // The token will be good for this key alone, so the key is on the disk before the token is shown.
            KeyPair pair = KeyPairs.generate();
            JsonFiles.write(
                    joining,
                    MachineFile.newBuilder()
                            .setFormat(JsonFiles.FORMAT)
                            .setPrivateKey(ByteString.copyFrom(pair.getPrivate().getEncoded()))
                            .setPublicKey(ByteString.copyFrom(pair.getPublic().getEncoded()))
                            .build());
        }
        MachineFile file = JsonFiles.read(joining, MachineFile.newBuilder())
                .setSite(token.getSite())
                .setMachine(token.getMachine())
                .setTokenSha256(tokenHash)
                .build();
        JsonFiles.write(joining, taking(askPatiently(token, request(file, token.getSecret(), nodes)), nodes, file));
        try {
            Files.move(joining, folder.resolve(ENROLLED), StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static MachineCertificates askPatiently(JoinToken token, CertificateRequest request) {
        ClientProfile profile = new ClientProfile(
                inTurn(token.getApiAddressesMap(), id -> false).build());
        Stopwatch waited = Stopwatch.createStarted();
        try (OperatorClient client =
                OperatorClient.pinning(profile, token.getAuthoritySha256().toByteArray())) {
            for (boolean first = true; ; first = false) {
                try {
                    return client.call(EnrolmentEndpoints.CERTIFICATES, request);
                } catch (OperationFailedException e) {
                    if (waited.elapsed().compareTo(PATIENCE) > 0) {
                        throw e;
                    }
                    if (first) {
                        LOG.info("Trying to enrol for {} s, as {}", PATIENCE.toSeconds(), e.getMessage());
                    }
                    Uninterruptibles.sleepUninterruptibly(BETWEEN_TRIES);
                }
            }
        }
    }

    private static CertificateRequest request(MachineFile file, ByteString secret, List<NodeKeys> nodes) {
        MachineClaim claim = MachineClaim.newBuilder()
                .setSite(file.getSite())
                .setMachine(file.getMachine().getName())
                .setSecret(secret)
                .setReceipt(file.getReceipt())
                .addAllNodes(nodes.stream().map(NodeKeys::claim).toList())
                .build();
        byte[] signature =
                KeyPairs.sign(KeyPairs.privateKey(file.getPrivateKey().toByteArray()), claim.toByteArray());
        return CertificateRequest.newBuilder()
                .setClaim(claim.toByteString())
                .setMachineKey(file.getPublicKey())
                .setSignature(ByteString.copyFrom(signature))
                .build();
    }

    /** Saves the nodes' certificates, and returns what the machine's own file should now hold. */
    private static MachineFile taking(MachineCertificates answer, List<NodeKeys> nodes, MachineFile file) {
        nodes.forEach(node -> node.take(answer));
        return file.toBuilder()
                .setAuthority(answer.getAuthority())
                .clearControllers()
                .addAllControllers(answer.getControllersList())
                .setAskAgainS(answer.getAskAgainS())
                .setReceipt(answer.hasReceipt() ? answer.getReceipt() : file.getReceipt())
                .build();
    }

    /** The controllers in random order, after any that should come first. */
    private static Profile.Builder inTurn(Map<Integer, String> apiAddresses, IntPredicate first) {
        List<Map.Entry<Integer, String>> order = new ArrayList<>(apiAddresses.entrySet());
        Collections.shuffle(order);
        order.sort(Comparator.comparing(controller -> !first.test(controller.getKey())));
        Profile.Builder profile = Profile.newBuilder();
        order.forEach(controller -> profile.addControllersBuilder()
                .setId(controller.getKey())
                .setUrl("https://" + Address.parse(controller.getValue())));
        return profile;
    }

    private static MachineFile enrolmentIn(Path folder) {
        MachineFile.Builder file = JsonFiles.read(folder.resolve(ENROLLED), MachineFile.newBuilder());
        if (file.getControllersCount() == 0 || !file.hasMachine()) {
            throw new BadInputException(folder.resolve(ENROLLED) + ": needs 'machine' and 'controllers'");
        }
        return file.setMachine(SiteMachines.checked(file.getMachine())).build();
    }
}
