package tv.tiercast.core.chain;

import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.Set;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Holds;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** What a replica or a {@link Rebuild} demands of a step beyond a ledger's own check, so that a bad site can misplace only its own viewers. */
public final class StepLimits {
    /** For an opening of the largest site. A log entry must hold it. */
    public static final int MAX_STEP_BYTES = 7 << 20;

    /** Of a ticket's port, which a ledger keeps. Only a ticket that the API did not make can come near it. */
    public static final int MAX_PORT_CHARS = 256;

    public static final int MAX_TAIL_STEPS = VersionSpans.ACCEPTED;
    static final int MAX_TAIL_BYTES = 16 << 20;

    /** For a budget with all the sources that a site remembers, and a holdover. */
    static final int MAX_BUDGET_BYTES = 1 << 20;

    /** For as many reservations as a ledger keeps. */
    private static final int MAX_HOLDS_BYTES = 1 << 20;

    /** A refusal or a leave, which a ledger keeps, has no text but a device. */
    private static final int MAX_KEPT_BYTES = 512;

    /** As a network's file allows. */
    private static final int MAX_DEVICE_CHARS = 100;

    /** A ledger keeps the names of devices that have gone. */
    private static final int MAX_DEVICES = 1_024;

    /** Groups times devices. A cut's rules are laid out in a table with 16 bytes for each pair. */
    private static final int MAX_COHORTS = 1 << 20;

    /** More than any ledger can have, and little enough to add up over a fleet. */
    private static final long MAX_LOAD_KBPS = 1L << 48;

    private StepLimits() {}

    /**
     * Throws {@link BrokenRuleException} if the step is past a limit, or claims what is not the owner's to say.
     *
     * @param revision the newest that was committed
     */
    static void check(StoredStep step, StoredTail tail, Owner owner, long revision) {
        checkAlone(step, tail.delivered().site(), owner);
        require(
                Long.compareUnsigned(step.budget().getRevision(), revision) <= 0,
                "its budget has a revision that was never committed");
        if (!step.isOpening()) {
            require(tail.bytes() + step.uncountedBytes() <= MAX_TAIL_BYTES, "too many bytes are not delivered");
            require(
                    tail.parentOf(step).owner().equals(owner) && !step.terms().hasOwner(),
                    "only an opening changes the owner");
            require(tail.size() < MAX_TAIL_STEPS, "too many steps are not delivered");
        }
    }

    /** The counts are the owner's word, so they only have to be possible. */
    static void checkCounts(SiteFacts facts) {
        require(
                Integer.compareUnsigned(facts.viewers(), Ledger.MAX_VIEWERS) <= 0,
                "the site would have too many viewers");
        require(
                Integer.compareUnsigned(facts.parked(), facts.viewers()) <= 0
                        && Integer.compareUnsigned(facts.rationed(), facts.viewers()) <= 0
                        && Integer.compareUnsigned(facts.groups(), Ledger.MAX_VIEWERS) <= 0
                        && Integer.compareUnsigned(facts.refused(), Ledger.MAX_VIEWERS) <= 0
                        && facts.loadKbps() <= MAX_LOAD_KBPS,
                "its counts are impossible");
        require(
                facts.loadKbps() >= 0
                        && facts.loadKbps() <= facts.budgetKbps()
                        && (facts.loads().size() == 1 || !facts.loads().isAbove(LinkKbps.allowedBy(facts.budget()))),
                "it is over its own budget");
    }

    /** The part of the check that needs no chain, so that a leader can make it before it proposes the step. */
    static void checkAlone(StoredStep step, int site, Owner owner) {
        require(step.uncountedBytes() <= MAX_STEP_BYTES, "it has over " + MAX_STEP_BYTES + " bytes");
        require(step.hasCounts(), "it has no counts");
        require(step.site() == site, "it is for another site");
        require(
                step.budget().getSerializedSize() <= MAX_BUDGET_BYTES,
                "its budget has over " + MAX_BUDGET_BYTES + " bytes");
        Holds holds = step.isOpening()
                ? step.opening().getOpening().getHolds()
                : step.terms().getHolds();
        require(holds.getSerializedSize() <= MAX_HOLDS_BYTES, "its holds have over " + MAX_HOLDS_BYTES + " bytes");
        if (step.isOpening()) {
            checkOpening(step.opening().getOpening(), owner);
        }
    }

    static void checkRows(int rows) {
        require(rows <= 2 * Ledger.MAX_VIEWERS, "it has too many rows");
    }

    private static void checkOpening(SiteSnapshot opening, Owner owner) {
        require(opening.getOwner().equals(owner), "it names another owner");
        requireRoom(opening.getViewerCount(), opening.getDeviceNamesCount());
        opening.getDeviceNamesList().forEach(StepLimits::checkDevice);
        opening.getRefusalsList().forEach(StepLimits::checkKept);
        opening.getDeparturesList().forEach(StepLimits::checkKept);
    }

    /** The part of the check that needs the rows or the ledger, which a replica leaves to its readers. */
    static void checkOn(Ledger parent, SiteRecord record) {
        checkRows(record.getChangesCount()
                + record.getRefusalsCount()
                + record.getIdleLeavesCount()
                + record.getRenewalsCount());
        record.getRefusalsList().forEach(StepLimits::checkKept);
        record.getIdleLeavesList().forEach(StepLimits::checkKept);
        record.getRenewalsList()
                .forEach(renewal -> checkPort(renewal.getTicket().getPort()));
        require(
                !record.hasCohorts() || (long) parent.groups().limit() * parent.deviceCount() <= MAX_COHORTS,
                "the site has too many cohorts");

        int viewers = parent.size();
        Set<String> newDevices = new HashSet<>();
        for (Change change : record.getChangesList()) {
            checkPort(change.getTicket().getPort());
            viewers += (change.getGone() ? 0 : 1) - (parent.contains(change.getViewer()) ? 1 : 0);
            if (Priorities.isValid(change.getPriority()) && !hasDevice(parent, change.getDevice())) {
                checkDevice(change.getDevice());
                newDevices.add(change.getDevice());
            }
        }
        requireRoom(viewers, parent.deviceCount() + newDevices.size());
    }

    private static boolean hasDevice(Ledger ledger, String name) {
        for (int index = 0; index < ledger.deviceCount(); index++) {
            if (ledger.deviceName(index).equals(name)) {
                return true;
            }
        }
        return false;
    }

    private static void checkKept(Message kept) {
        require(kept.getSerializedSize() <= MAX_KEPT_BYTES, "a refusal or a leave is too large");
    }

    private static void checkPort(String name) {
        require(name.length() <= MAX_PORT_CHARS, "a port's name is too long");
    }

    private static void checkDevice(String name) {
        require(name.length() <= MAX_DEVICE_CHARS, "a device's name is too long");
    }

    private static void requireRoom(int viewers, int devices) {
        require(viewers <= Ledger.MAX_VIEWERS, "the site would have too many viewers");
        require(devices <= MAX_DEVICES, "the site would have too many devices");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new BrokenRuleException(BrokenRule.UNFIT_STEP, otherwise);
        }
    }
}
