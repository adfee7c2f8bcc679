package tv.tiercast.api.service;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.PackedSite;
import tv.tiercast.api.model.PortsOutcome;
import tv.tiercast.api.model.PortsOutcome.State;
import tv.tiercast.api.model.PortsUpload;
import tv.tiercast.api.model.PortsUploaded;
import tv.tiercast.api.service.PortsQueries.Kept;
import tv.tiercast.config.table.PortsReader;
import tv.tiercast.controller.restore.Generations;
import tv.tiercast.core.lineup.Packages;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.protocol.ports.PortsStored;
import tv.tiercast.protocol.ports.PortsWrite;
import tv.tiercast.protocol.ports.PortsWrites;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.TextFile;

/**
 * Takes uploads of ports tables. Every site's table is checked before any is stored. They stay packed, but for the one that is
 * being compared with its predecessor.
 */
public final class PortsUploads {
    private static final Logger LOG = LoggerFactory.getLogger(PortsUploads.class);

    /** One such batch is under way at a time, so that a join's record finds little before it in any log. */
    private static final int BATCH_BYTES = 64 << 10;

    private static final int MAX_TEXT_MIB = 16;

    /** No upload has a higher version, so a site that reports one is not believed. */
    private static final long MAX_VERSION = 1L << 52;

    private record Planned(PortsWrite write, PortsOutcome.Builder outcome) {}

    private final Backend backend;
    private final PortsQueries queries;
    private final AuditLog audit;

    public PortsUploads(Backend backend, AuditLog audit) {
        this.backend = backend;
        this.queries = new PortsQueries(backend);
        this.audit = audit;
    }

    public PortsUploaded upload(PortsUpload upload, String who) {
        PortsUploaded.Builder answer = PortsUploaded.newBuilder();
        SortedMap<Integer, ByteString> tables =
                upload.getPackedCount() == 0 ? read(upload, answer::addNotes) : packedIn(upload);
        Map<Integer, Kept> kept = queries.kept(tables.keySet());
        List<Planned> plans = new ArrayList<>();
        Set<String> packages = new TreeSet<>();
        tables.forEach((site, packed) -> {
            PortsOutcome.Builder outcome = answer.addSitesBuilder().setSite(site);
            try {
                List<PortRow> rows = PackedPorts.unpack(packed);
                rows.forEach(row -> packages.addAll(row.getLinePackagesList()));
                plan(packed, rows, kept.get(site), upload.getAllowRemoval(), outcome)
                        .ifPresent(write -> plans.add(new Planned(write, outcome)));
            } catch (BadInputException e) {
                throw new BadInputException("site " + site + ": " + e.getMessage(), e);
            }
        });
        // It is no error, since a table may be uploaded before the network that has its packages.
        packages.removeAll(Packages.of(backend.index().lineup()).names());
        if (!packages.isEmpty()) {
            answer.addNotes("the network has no package " + Concerns.few(List.copyOf(packages))
                    + ", so that allows its lines no channel");
        }
        if (!upload.getAllowRemoval()) {
            requireNoDamage(plans);
        }
        if (!upload.getDryRun() && !plans.isEmpty()) {
            storeAudited(plans, who, upload.getAllowRemoval());
        }
        return answer.build();
    }

    private SortedMap<Integer, ByteString> read(PortsUpload upload, Consumer<String> notes) {
        String text = upload.getTable();
        if (text.length() > MAX_TEXT_MIB << 20) {
            throw new ApiException(
                    413,
                    "'table' takes " + MAX_TEXT_MIB
                            + " MiB; send some of the sites in another call, or use 'tiercast ports'");
        }
        Map<Integer, String> sites =
                backend.index().all().stream().collect(Collectors.toMap(SiteConfig::getId, SiteConfig::getName));
        return PortsReader.pack(Path.of("table"), TextFile.withoutMark(text), sites, upload.getSite(), notes);
    }

    private SortedMap<Integer, ByteString> packedIn(PortsUpload upload) {
        if (!upload.getTable().isEmpty() || !upload.getSite().isEmpty()) {
            throw new BadInputException("'packed' goes with neither 'table' nor 'site'");
        }
        SortedMap<Integer, ByteString> tables = new TreeMap<>();
        for (PackedSite one : upload.getPackedList()) {
            if (tables.put(backend.index().site(one.getSite()).getId(), one.getRows()) != null) {
                throw new BadInputException("'packed' has site " + one.getSite() + " twice");
            }
        }
        return tables;
    }

    /** Fills in the outcome, and returns what there is to store. */
    private Optional<PortsWrite> plan(
            ByteString packed,
            List<PortRow> rows,
            @Nullable Kept kept,
            boolean allowRemoval,
            PortsOutcome.Builder outcome) {
        outcome.setViewers(rows.size());
        if (kept == null) {
            outcome.setState(State.NOT_STORED).setError("the site's shard has no quorum");
            return Optional.empty();
        }
        long stored = kept.table().getVersion();
        long held = PortsQueries.forwarderOf(kept.state())
                .map(node -> node.getPorts().getVersion())
                .filter(version -> version < MAX_VERSION)
                .orElse(0L);
        boolean mayHoldAnother = kept.state().getUnreported() || held > stored;
        if (mayHoldAnother && !allowRemoval) {
            outcome.setState(State.NOT_STORED)
                    .setError("the site has not handed back its table since the controllers lost"
                            + " history, so nobody knows who would lose a port; wait for it, or allow removal");
            return Optional.empty();
        }
        compare(packed.equals(kept.table().getPacked()) ? rows : rowsOf(kept.table()), rows, outcome);
        if (stored != 0 && !mayHoldAnother && outcome.getAdded() + outcome.getChanged() + outcome.getRemoved() == 0) {
            outcome.setState(State.UNCHANGED);
            return Optional.empty();
        }
        outcome.setState(State.CHECKED);
        return Optional.of(PortsWrite.newBuilder()
                .setReplacesVersion(stored)
                .setTable(SitePorts.newBuilder()
                        .setSite(outcome.getSite())
                        .setVersion(Generations.versionAfter(
                                Math.max(stored, held),
                                backend.settings(),
                                backend.operator().expiryAfter(0)))
                        .setViewers(rows.size())
                        .setPacked(packed))
                .build());
    }

    /** What a site has handed back was stored unread, and must not bar the upload that mends it. */
    private static List<PortRow> rowsOf(SitePorts stored) {
        try {
            return PackedPorts.unpack(stored.getPacked());
        } catch (BadInputException e) {
            return List.of();
        }
    }

    private static void compare(List<PortRow> before, List<PortRow> after, PortsOutcome.Builder outcome) {
        int at = 0;
        int kept = 0;
        int changed = 0;
        for (PortRow row : after) {
            while (at < before.size() && before.get(at).getViewer() < row.getViewer()) {
                at++;
            }
            if (at < before.size() && before.get(at).getViewer() == row.getViewer()) {
                kept++;
                changed += before.get(at).equals(row) ? 0 : 1;
            }
        }
        outcome.setAdded(after.size() - kept).setChanged(changed).setRemoved(before.size() - kept);
    }

    private static void requireNoDamage(List<Planned> plans) {
        List<String> damaged = new ArrayList<>();
        for (Planned plan : plans) {
            int kept = plan.outcome.getViewers() - plan.outcome.getAdded();
            int before = kept + plan.outcome.getRemoved();
            if (PackedPorts.isDamaging(kept, before)) {
                damaged.add(kept + " of " + before + " at site " + plan.outcome.getSite());
            }
        }
        if (!damaged.isEmpty()) {
            throw ApiException.conflict(
                    "the table keeps under half of the viewers that have a port, as a failed export would: "
                            + Concerns.few(damaged)
                            + ". Nothing was changed. If it is meant, add --allow-removal (allow_removal)");
        }
    }

    private void storeAudited(List<Planned> plans, String who, boolean allowRemoval) {
        String leave = allowRemoval ? "with leave to remove: " : "";
        audit.aroundParts(who, AuditEntries.PORTS, leave + describe(plans), () -> {
            plans.stream()
                    .collect(Collectors.groupingBy(plan -> backend.shardOf(plan.outcome.getSite())))
                    .forEach(this::store);
            List<Planned> stored = plans.stream()
                    .filter(plan -> plan.outcome.getState() == State.STORED)
                    .toList();
            return new AuditLog.Done(
                    stored.isEmpty() ? null : leave + describe(stored),
                    plans.stream().noneMatch(plan -> plan.outcome.getState() == State.UNKNOWN));
        });
    }

    private void store(int shard, List<Planned> plans) {
        plans.forEach(plan -> plan.outcome.setState(State.UNKNOWN).setError("the site's shard did not answer in time"));
        try {
            for (int from = 0, to = 0; from < plans.size(); from = to) {
                for (int bytes = 0; to < plans.size() && bytes < BATCH_BYTES; to++) {
                    bytes += plans.get(to).write.getSerializedSize();
                }
                storeBatch(shard, plans.subList(from, to));
            }
        } catch (OperationFailedException | ApiException | InvalidProtocolBufferException e) {
            LOG.warn("Ports tables of shard {} may not have been stored: {}", shard, e.getMessage());
        }
    }

    private void storeBatch(int shard, List<Planned> batch) throws InvalidProtocolBufferException {
        PortsWrites writes = PortsWrites.newBuilder()
                .addAllWrites(Lists.transform(batch, Planned::write))
                .build();
        Set<Integer> stored = Set.copyOf(
                PortsStored.parseFrom(Backend.await(backend.operator().storePorts(shard, writes))
                                .bytes())
                        .getSitesList());
        for (Planned plan : batch) {
            if (stored.contains(plan.outcome.getSite())) {
                plan.outcome.setState(State.STORED).clearError();
            } else {
                plan.outcome
                        .setState(State.NOT_STORED)
                        .setError("another upload got in first, or the site is writing too much; try again");
            }
        }
    }

    private static String describe(List<Planned> plans) {
        return sum(plans, PortsOutcome.Builder::getAdded) + " viewers added, "
                + sum(plans, PortsOutcome.Builder::getChanged)
                + " changed and " + sum(plans, PortsOutcome.Builder::getRemoved) + " removed at sites "
                + SiteSet.of(plans.stream().mapToInt(plan -> plan.outcome.getSite()));
    }

    private static long sum(List<Planned> plans, ToLongFunction<PortsOutcome.Builder> count) {
        return plans.stream().map(Planned::outcome).mapToLong(count).sum();
    }
}
