package tv.tiercast.api.service;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.OverrideNumber;
import tv.tiercast.api.model.PriorityOutcome;
import tv.tiercast.api.model.PriorityOutcome.State;
import tv.tiercast.api.model.PriorityOverride;
import tv.tiercast.api.model.PriorityOverrideList;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.query.FindViewer;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.ViewerTrace;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Overrides of single viewers' tickets. They are settings; each site's agent brings its ledger into line with them. */
public final class PriorityCalls {
    private static final int MAX_OVERRIDES = 100_000;
    private static final long PATIENCE_MS = 2_000;
    private static final long LOOK_EVERY_MS = 20;

    /** Ends an edit with no change and no audit entry. */
    private static final class NotNewer extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private final Backend backend;
    private final ShardQueries shards;
    private final AuditLog audit;

    public PriorityCalls(Backend backend, AuditLog audit) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
        this.audit = audit;
    }

    public PriorityOverrideList list(SiteRequest request) {
        int site = backend.index().site(request.getSite()).getId();
        Settings settings = backend.settings();
        PriorityOverrides overrides = SettingsEdits.overridesOf(settings, site);
        PriorityOverrideList.Builder list = PriorityOverrideList.newBuilder()
                .setUnreported(SiteOrigins.inDoubt(settings).contains(site));
        for (int row = 0; row < overrides.viewers().size(); row++) {
            Priority priority = overrides.rulingIn(row);
            list.addOverridesBuilder()
                    .setSite(Integer.toString(site))
                    .setViewer(overrides.viewers().get(row))
                    .setPriority(PriorityOverrides.revokes(priority) ? Priority.BASIC : priority)
                    .setRevoked(PriorityOverrides.revokes(priority))
                    .setStopped(priority == PriorityOverrides.STOPPED);
        }
        return list.build();
    }

    public PriorityOutcome set(PriorityOverride request, String who) {
        boolean revoked = request.getRevoked() || request.getStopped();
        Priority priority = revoked && request.getPriorityValue() == 0 ? Priority.BASIC : request.getPriority();
        if (!Priorities.isValid(priority) || (revoked && priority != Priority.BASIC)) {
            throw new BadInputException(
                    "give a 'priority' (critical, premium, standard or basic), or else 'revoked' or 'stopped'");
        }
        return rule(
                who,
                request.getSite(),
                request.getViewer(),
                request.getSequence(),
                request.getTurn(),
                request.getStopped() ? PriorityOverrides.STOPPED : revoked ? PriorityOverrides.REVOKED : priority);
    }

    public PriorityOutcome clear(ViewerRequest request, String who) {
        return rule(who, request.getSite(), request.getViewer(), request.getSequence(), request.getTurn(), null);
    }

    private PriorityOutcome rule(
            String who, String siteName, long viewer, long sequence, String turn, @Nullable Priority ruling) {
        int site = backend.index().site(siteName).getId();
        if (viewer < 1 || viewer > Ticket.MAX_VIEWER) {
            throw new BadInputException("a viewer is a number from 1 to " + Ticket.MAX_VIEWER);
        }
        OverrideNumber call = OverrideNumber.newBuilder()
                .setToken(backend.tokenId(who))
                .setSite(site)
                .setViewer(viewer)
                .setSequence(sequence)
                .build();
        Settings committed;
        try {
            committed = commit(who, call, turn, ruling);
        } catch (NotNewer old) {
            committed = backend.settings();
            if (hasPassed(turn, committed, site)) {
                return PriorityOutcome.newBuilder()
                        .setState(State.SUPERSEDED)
                        .setTurn(turnOf(committed, site))
                        .build();
            }
            if (OverrideOrder.compare(committed, call) != 0
                    || SettingsEdits.overridesOf(committed, site).get(viewer) != ruling) {
                return PriorityOutcome.newBuilder().setState(State.SUPERSEDED).build();
            }
        }
        return awaitEffect(site, viewer, ruling == PriorityOverrides.REVOKED ? Priority.BASIC : ruling, committed);
    }

    /** One at a time, or they would only make each other start again. */
    private synchronized Settings commit(String who, OverrideNumber call, String turn, @Nullable Priority ruling) {
        int site = call.getSite();
        long viewer = call.getViewer();
        boolean numbered = call.getSequence() != 0;
        String subject = "viewer " + viewer + " at site " + site;
        String words = ruling == null
                ? "cleared"
                : ruling == PriorityOverrides.REVOKED
                        ? "revoked"
                        : ruling == PriorityOverrides.STOPPED ? "stopped" : JsonWriter.label(ruling);
        return audit.change(who, AuditEntries.PRIORITY, subject + ": " + words, settings -> {
            if (hasPassed(turn, settings, site) || (numbered && OverrideOrder.compare(settings, call) <= 0)) {
                throw new NotNewer();
            }
            if (numbered && SiteOrigins.inDoubt(settings).contains(site)) {
                throw ApiException.unanswerable(
                        "nothing was changed: site " + site + " has yet to report after a restore or"
                                + " a recovery, and may know of a later 'sequence'. Repeat the call, or make it without one");
            }
            PriorityOverrides overrides = SettingsEdits.overridesOf(settings, site);
            if (overrides.get(viewer) == null) {
                if (ruling != null) {
                    requireRoom(settings, overrides);
                } else if (!numbered && !SiteOrigins.isUnheard(settings, site)) {
                    // A numbered one may have overtaken the override that it clears.
                    throw ApiException.notFound("there is no override for " + subject);
                }
            }
            Settings next = SettingsEdits.withOverride(settings, site, viewer, ruling);
            return numbered ? OverrideOrder.with(next, call) : next;
        });
    }

    private static boolean hasPassed(String turn, Settings settings, int site) {
        return !turn.isEmpty() && !turn.equals(turnOf(settings, site));
    }

    private static String turnOf(Settings settings, int site) {
        return Long.toString(SettingsEdits.keysVersion(settings, site));
    }

    /** A removed site's overrides are kept in case it is put back. Nobody can clear them, so they do not count. */
    static void requireRoom(Settings settings, PriorityOverrides ofSite) {
        Set<Integer> sites = SiteOrigins.sitesOf(settings.getConfig()).keySet();
        int all = settings.getOverridesList().stream()
                .filter(site -> sites.contains(site.getSite()))
                .mapToInt(site -> site.getOverrides().getViewerCount())
                .sum();
        if (all >= MAX_OVERRIDES || ofSite.viewers().size() >= PriorityOverrides.MAX_PER_SITE) {
            throw ApiException.conflict("a site takes " + PriorityOverrides.MAX_PER_SITE + " overrides, and a cluster "
                    + MAX_OVERRIDES + "; clear those whose old tickets have lapsed");
        }
    }

    /** {@code wanted} is null for an override that was cleared, since only the site knows the viewer's ticket. */
    private PriorityOutcome awaitEffect(int site, long viewer, @Nullable Priority wanted, Settings committed) {
        long keysVersion = SettingsEdits.keysVersion(committed, site);
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MS);
        State state = look(site, viewer, wanted, keysVersion);
        while (state == State.PENDING && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
            state = look(site, viewer, wanted, keysVersion);
        }
        return PriorityOutcome.newBuilder().setState(state).build();
    }

    /** The keys come first: a viewer that is absent after the site has them can join only under them. */
    private State look(int site, long viewer, @Nullable Priority wanted, long keysVersion) {
        try {
            ShardQueries.Answer keys = shards.about(site, Query.newBuilder().setState(site));
            if (keys.stale()
                    || keys.reply().getStatesList().stream()
                            .noneMatch(state -> state.getKeysVersion() >= keysVersion)) {
                return State.PENDING;
            }
            ShardQueries.Answer found = shards.about(
                    site,
                    Query.newBuilder()
                            .setViewer(FindViewer.newBuilder().setViewer(viewer).setSite(site)));
            return found.stale() ? State.PENDING : stateOf(found.reply(), wanted);
        } catch (OperationFailedException | ApiException e) {
            return State.PENDING; // it is committed all the same
        }
    }

    /** For a site that has the override. */
    static State stateOf(Reply found, @Nullable Priority wanted) {
        if (found.getMisranked()) {
            return State.PENDING;
        }
        ViewerTrace trace = found.getViewersCount() == 0 ? ViewerTrace.getDefaultInstance() : found.getViewers(0);
        if (!trace.hasPlace()) {
            return wanted == PriorityOverrides.STOPPED ? State.IN_FORCE : State.NOT_WATCHING;
        }
        boolean ranked = wanted == null || trace.getPlace().getPriority() == wanted;
        return ranked && trace.getSite().getInstalledVersion() >= trace.getNumber() ? State.IN_FORCE : State.PENDING;
    }
}
