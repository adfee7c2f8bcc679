package tv.tiercast.controller.site;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.chain.*;
import tv.tiercast.protocol.ledger.*;
import java.util.concurrent.Executor;

/**
 * What one replica spends on a channel change at 3,000 sites of 667 viewers, without links, Raft, disk or history. See
 * blind-store.md.
 */
public final class FoldCost {
    static final int SITES = 3_000, VIEWERS = 667, BATCH = 100_000, ROUNDS = 24, WARM = 10;
    static final int[] KBPS = {400, 1200, 3000, 6000};
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final SiteLog[] logs = new SiteLog[SITES];
    static final Ledger[] owners = new Ledger[SITES];

    public static void main(String[] args) throws Exception {
        Executor here = Runnable::run;
        for (int site = 0; site < SITES; site++) open(site);
        long loopNs = 0, foldNs = 0, loopBytes = 0, foldBytes = 0;
        for (int round = 0; round < ROUNDS; round++) {
            int[] sites = new int[BATCH];
            byte[][] appends = new byte[BATCH][];
            for (int i = 0; i < BATCH; i++) {
                int site = sites[i] = RANDOM.nextInt(SITES);
                SiteRecord record = change(site, owners[site].version() + 1);
                owners[site].apply(record);
                appends[i] = append(site, record.getVersion() - 1).addSteps(counted(site, ChainStep.newBuilder().setRecord(record))).build().toByteArray();
            }
            if (round == WARM) loopNs = foldNs = loopBytes = foldBytes = 0;
            loopNs -= THREAD.getCurrentThreadCpuTime();
            loopBytes -= THREAD.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < BATCH; i++) apply(sites[i], appends[i]);
            long ns = THREAD.getCurrentThreadCpuTime(), bytes = THREAD.getCurrentThreadAllocatedBytes();
            loopNs += ns;
            loopBytes += bytes;
            for (int site = 0; site < SITES; site++) {
                if (logs[site].folds().tick(here, round * 9_000L, 1) != null) throw new IllegalStateException("a flaw");
            }
            foldNs += THREAD.getCurrentThreadCpuTime() - ns;
            foldBytes += THREAD.getCurrentThreadAllocatedBytes() - bytes;
        }
        long changes = (long) BATCH * (ROUNDS - WARM);
        Arrays.fill(owners, null);
        System.gc();
        System.out.printf("loop %.2f us, %d B; folds %.2f us, %d B; live heap %d MB", loopNs / 1e3 / changes, loopBytes / changes,
                foldNs / 1e3 / changes, foldBytes / changes, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        byte[][] images = new byte[SITES][];
        long ns = THREAD.getCurrentThreadCpuTime(), size = 0;
        for (int site = 0; site < SITES; site++) size += (images[site] = logs[site].image().toByteArray()).length;
        long saved = THREAD.getCurrentThreadCpuTime();
        for (int site = 0; site < SITES; site++) logs[site] = new SiteLog(tv.tiercast.controller.wire.SiteImage.parseFrom(images[site]), 0);
        System.out.printf("; images of %d MB saved in %d ms, loaded in %d ms%n", size >> 20, (saved - ns) / 1_000_000, (THREAD.getCurrentThreadCpuTime() - saved) / 1_000_000);
    }

    static com.google.protobuf.ByteString counted(int site, ChainStep.Builder step) {
        return tv.tiercast.core.chain.SiteFacts.of(owners[site]).countedIn(step.build()).toByteString();
    }

    static void open(int site) {
        SiteLog log = new SiteLog(site);
        SiteGrant grant = log.claim(SiteClaim.newBuilder().setOwner(Owner.newBuilder().setClockId(7)).build(), 0, 1L << 41);
        long version = grant.getFirstVersion();
        SiteSnapshot.Builder opening = SiteSnapshot.newBuilder().setSite(site).setVersion(version)
                .setOwner(grant.getOwner()).setConfigVersion(1).addDeviceNames("tv")
                .setBudget(Budget.newBuilder().setBaseKbps(8_000_000).setRevision(grant.getDeclared().getRevision()));
        for (int i = 0; i < VIEWERS; i++) {
            int channel = channel(), tier = RANDOM.nextInt(4);
            opening.addViewer(site * 1000L + i + 1).addChannel(channel).addKbps(KBPS[tier]).addAddress(address(channel, tier))
                    .addNumber(version).addPriority(3).addDevice(0).addReason(1).addRequestKey(RANDOM.nextLong())
                    .addTicketIssuedUs(1_800_000_000_000_000L).addTicketExpiresS(1_800_086_400L).addTicketKeyId(1);
        }
        logs[site] = log;
        owners[site] = Ledger.fromSnapshot(opening.build());
        apply(site, append(site, version).addSteps(counted(site, ChainStep.newBuilder().setOpening(opening))).build().toByteArray());
    }

    static int channel() { return (int) Math.pow(400, RANDOM.nextDouble()); }

    static long address(int channel, int tier) { return (0xEF000000L + channel * 8 + tier) << 16 | 5000; }

    static SiteRecord change(int site, long version) {
        int channel = channel(), tier = RANDOM.nextInt(4);
        return SiteRecord.newBuilder().setSite(site).setVersion(version).setParent(version - 1).setThroughSeq(version)
                .setWallMs(1L << 41).addChanges(Change.newBuilder().setViewer(site * 1000L + RANDOM.nextInt(VIEWERS) + 1)
                        .setChannel(channel).setKbps(KBPS[tier]).setAddress(address(channel, tier)).setReason(Reason.REQUESTED)
                        .setRequestKey(RANDOM.nextLong()).setPriority(Priority.STANDARD).setDevice("tv")
                        .setTicket(TicketTerm.newBuilder().setIssuedUs(1_800_000_000_000_000L).setExpiresS(1_800_086_400L).setKeyId(1)))
                .build();
    }

    static SiteAppend.Builder append(int site, long delivered) {
        return SiteAppend.newBuilder().setEpoch(1).setClockId(7).setDeliveredVersion(delivered).setKnownRevision(2);
    }

    static void apply(int site, byte[] bytes) {
        try {
            SiteReceipt receipt = logs[site].append(SiteAppend.parseFrom(bytes), tv.tiercast.controller.format.Formats.ENTRY, 1L << 41, (step, rows, ledger) -> {});
            if (receipt.getBroken() != BrokenRule.NO_RULE_BROKEN) throw new IllegalStateException(receipt.toString());
        } catch (java.io.IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
