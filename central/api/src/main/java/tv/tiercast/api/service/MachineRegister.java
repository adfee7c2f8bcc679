package tv.tiercast.api.service;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.ListedMachine.State;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.api.model.RenewalOrder;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Revocation;

/** The sites' machines in one version of the settings, at one moment, and the edits that are to make the next. */
final class MachineRegister {
    /** Every change of the settings writes all the records, so their hashes are short. */
    private static final int HASH_BYTES = 16;

    private static final int MOST_ORDERS = 5_000;

    private static final Comparator<MachineRecord> ORDER =
            Comparator.comparingInt(MachineRecord::getSite).thenComparing(MachineRecord::getName);

    private final Settings settings;
    private final long wallMs;
    private final List<MachineRecord> machines;
    private final List<RenewalOrder> orders;
    private final Map<String, Revocation> revocations;

    /** {@code access} is that of the settings. */
    MachineRegister(Settings settings, Access access, long wallMs) {
        this.settings = settings;
        this.wallMs = wallMs;
        machines = new ArrayList<>(access.getMachinesList());
        orders = new ArrayList<>(access.getRenewalOrdersList());
        revocations = settings.getRevocationsList().stream()
                .map(Revocation::parse)
                .collect(Collectors.toMap(
                        Revocation::name,
                        known -> known,
                        BinaryOperator.maxBy(Comparator.comparing(Revocation::issuedBefore))));
    }

    static MachineRegister of(Settings settings, long wallMs) {
        return new MachineRegister(settings, Backend.accessOf(settings), wallMs);
    }

    static ByteString hash(ByteString secretOrKey) {
        return ByteString.copyFrom(
                Hashing.sha256().hashBytes(secretOrKey.toByteArray()).asBytes(), 0, HASH_BYTES);
    }

    /** Those that have enrolled, or still can. */
    List<MachineRecord> all() {
        return machines.stream()
                .filter(machine -> machine.hasEnrolled() || isInvited(machine))
                .toList();
    }

    /** One that is not known has nothing but its site and name. */
    MachineRecord find(int site, String name) {
        MachineRecord blank =
                MachineRecord.newBuilder().setSite(site).setName(name).build();
        int at = Collections.binarySearch(machines, blank, ORDER);
        return at < 0 ? blank : machines.get(at);
    }

    void put(MachineRecord machine) {
        int at = Collections.binarySearch(machines, machine, ORDER);
        if (at < 0) {
            machines.add(-at - 1, machine);
        } else {
            machines.set(at, machine);
        }
    }

    void forget(Predicate<MachineRecord> which) {
        machines.removeIf(which);
    }

    boolean isInvited(MachineRecord machine) {
        return wallMs < machine.getInvitation().getExpiresWallMs()
                && machine.getInvitation().getGeneration() == settings.getGeneration();
    }

    boolean accepts(MachineRecord machine, ByteString secret) {
        return isInvited(machine) && machine.getInvitation().getSecretHash().equals(hash(secret));
    }

    /** Uses up its token, and puts this key in the place of any earlier one. */
    void enrol(MachineRecord machine, ByteString machineKey) {
        // A revocation tells one enrolment from the next by this second.
        long wallS = Longs.max(wallMs / 1000, machine.getEnrolled().getWallS() + 1, revokedBeforeS(machine));
        put(machine.toBuilder()
                .clearInvitation()
                .setEnrolled(MachineRecord.Enrolled.newBuilder()
                        .setTerms(machine.getInvitation().getTerms())
                        .setKeyHash(hash(machineKey))
                        .setWallS(wallS))
                .build());
    }

    boolean hasLost(MachineRecord handedBack) {
        return find(handedBack.getSite(), handedBack.getName()).getEnrolled().getWallS()
                < handedBack.getEnrolled().getWallS();
    }

    /** Whether machines may have enrolled that it knows nothing of. */
    boolean mayHaveLostMachines() {
        return settings.getGeneration() != 0 || settings.getGenerationDue();
    }

    /** Keeps a stop or a resumption for such machines. An empty name stands for all at those sites. */
    void noteOrder(SiteSet sites, String name, boolean stopped) {
        if (mayHaveLostMachines()) {
            orders.removeIf(earlier -> isFor(name, earlier.getMachine())
                    && SiteSet.parse(earlier.getSites()).stream().allMatch(sites::contains));
            orders.add(RenewalOrder.newBuilder()
                    .setSites(sites.toString())
                    .setMachine(name)
                    .setStopped(stopped)
                    .setWallS(wallMs / 1000)
                    .build());
            if (orders.size() > MOST_ORDERS) {
                throw ApiException.conflict("a restored cluster keeps at most " + MOST_ORDERS
                        + " stops and resumptions; give one for a range of sites that covers earlier ones");
            }
        }
    }

    /** It follows the last order since it enrolled. An earlier stop was meant for the machine that it replaced. */
    void takeBack(MachineRecord handedBack) {
        MachineRecord known = find(handedBack.getSite(), handedBack.getName());
        boolean stopped = false;
        for (RenewalOrder order : orders) {
            if (order.getWallS() >= handedBack.getEnrolled().getWallS()
                    && isFor(order.getMachine(), handedBack.getName())
                    && SiteSet.parse(order.getSites()).contains(handedBack.getSite())) {
                stopped = order.getStopped();
            }
        }
        put(known.toBuilder()
                .setEnrolled(handedBack.getEnrolled().toBuilder().setStopped(stopped))
                .build());
    }

    private static boolean isFor(String chosen, String name) {
        return chosen.isEmpty() || chosen.equals(name);
    }

    State stateOf(MachineRecord machine) {
        if (!machine.hasEnrolled()) {
            return State.NOT_ENROLLED;
        }
        if (machine.getEnrolled().getWallS() < revokedBeforeS(machine)) {
            return State.REVOKED;
        }
        return machine.getEnrolled().getStopped() ? State.STOPPED : State.ENROLLED;
    }

    boolean isRevoked(Identity.Issuer issuer) {
        Revocation revocation = revocations.get(issuer.controller());
        return revocation != null && revocation.covers(issuer);
    }

    Settings saved() {
        return SettingsWriter.withAccess(
                settings,
                access -> access.clearMachines()
                        .addAllMachines(all())
                        .clearRenewalOrders()
                        .addAllRenewalOrders(orders));
    }

    private long revokedBeforeS(MachineRecord machine) {
        return SiteMachines.names(machine.getSite(), machine.getName())
                .map(revocations::get)
                .filter(Objects::nonNull)
                .mapToLong(revocation -> revocation.issuedBefore().getEpochSecond())
                .max()
                .orElse(0);
    }
}
