package tv.tiercast.api.service;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import tv.tiercast.api.model.IssuedTicket;
import tv.tiercast.api.model.IssuedTickets;
import tv.tiercast.api.model.TicketBatch;
import tv.tiercast.api.model.TicketKeyId;
import tv.tiercast.api.model.TicketKeyList;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.controller.node.ClusterClock;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.query.Query;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.SiteState;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.core.lineup.Packages;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.TicketTerm;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PackageNames;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.SiteKey;
import tv.tiercast.protocol.ticket.Ticket;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.replication.Cluster;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Viewers' tickets, and the master keys that they are made from. */
public final class TicketCalls {
    public static final int MAX_BATCH = 10_000;

    private static final int MAX_KEYS = 8;
    private static final long LONGEST_S = TimeUnit.DAYS.toSeconds(3660);

    private final Backend backend;
    private final ShardQueries shards;
    private final AuditLog audit;
    private final SecureRandom random = new SecureRandom();
    /** Orders the tickets of one millisecond. */
    private final AtomicLong lastIssuedUs = new AtomicLong();

    public TicketCalls(Backend backend, AuditLog audit) {
        this.backend = backend;
        this.shards = new ShardQueries(backend);
        this.audit = audit;
    }

    public IssuedTicket issue(TicketRequest request) {
        awaitTime();
        IssuedTicket.Builder ticket = sign(request);
        return withAgents(ticket, stateOf(ticket.getSite()));
    }

    public IssuedTickets issueAll(TicketBatch batch) {
        if (batch.getTicketsCount() > MAX_BATCH) {
            throw new BadInputException("a call issues at most " + MAX_BATCH + " tickets");
        }
        awaitTime();
        List<IssuedTicket.Builder> signed = new ArrayList<>();
        for (TicketRequest request : batch.getTicketsList()) {
            try {
                signed.add(sign(request));
            } catch (BadInputException | ApiException e) {
                throw new BadInputException(
                        "no ticket was issued, because of the one for viewer "
                                + Long.toUnsignedString(request.getViewer()) + ": " + e.getMessage(),
                        e);
            }
        }
        Map<Integer, SiteState> states = statesOfAll();
        return IssuedTickets.newBuilder()
                .addAllTickets(signed.stream()
                        .map(ticket -> withAgents(
                                ticket, states.getOrDefault(ticket.getSite(), SiteState.getDefaultInstance())))
                        .toList())
                .build();
    }

    /** Dates decide which of a viewer's tickets counts, so none is dated on one clock's word if there are others. */
    private void awaitTime() {
        boolean alone =
                backend.directory().placement(Cluster.NO_SHARD).beforeMove().size() == 1;
        Stopwatch waited = Stopwatch.createStarted();
        while (!alone && !backend.operator().knowsTime()) {
            if (waited.elapsed().toMillis() > 3 * ClusterClock.EXCHANGE_MS) {
                throw ApiException.unavailable(
                        "no ticket can be dated, since no other controller's clock agrees with that of controller "
                                + backend.id() + "; set the clocks, or start the controllers that are down");
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    private IssuedTicket.Builder sign(TicketRequest request) {
        if (request.getSite().isEmpty()) {
            throw new BadInputException("a ticket needs a 'site'");
        }
        if (request.getExpiresInS() < 0 || request.getExpiresInS() > LONGEST_S) {
            throw new BadInputException("'expires_in_s' is at most " + LONGEST_S);
        }
        int site = backend.index().site(request.getSite()).getId();
        Priority priority =
                request.getPriority() == Priority.PRIORITY_UNSPECIFIED ? Priority.STANDARD : request.getPriority();
        if (!Priorities.isValid(priority)) {
            throw new BadInputException("'priority' is critical, premium, standard or basic");
        }
        Priority overridden =
                SettingsEdits.overridesOf(backend.settings(), site).get(request.getViewer());
        if (PriorityOverrides.revokes(overridden)) {
            throw ApiException.conflict("the tickets of viewer " + request.getViewer() + " at site " + site
                    + " are revoked; give it a priority first");
        }
        long nowMs = backend.wallMs();
        TicketTerm term = TicketTerm.newBuilder()
                .setIssuedUs(lastIssuedUs.updateAndGet(lastUs -> nowMs == lastUs / 1000 ? lastUs + 1 : nowMs * 1000))
                .setExpiresS(
                        request.getExpiresInS() == 0
                                ? 0
                                : backend.operator().expiryAfter(0) / 1000 + request.getExpiresInS())
                .build();
        Ticket ticket = SiteKey.derive(MasterKeys.newest(backend.settings().getTicketKeysList()), site)
                .issue(request.getViewer(), priority, term, request.getPort(), packagesOf(request));
        return IssuedTicket.newBuilder()
                .setTicket(ticket.toText())
                .setSite(site)
                .setViewer(request.getViewer())
                .setPriority(overridden == null ? priority : overridden);
    }

    private List<String> packagesOf(TicketRequest request) {
        Set<String> known = Packages.of(backend.index().lineup()).names();
        List<String> names = request.getPackagesList().stream()
                .map(PackageNames::of)
                .distinct()
                .toList();
        for (String name : names) {
            if (!known.contains(name)) {
                throw new BadInputException("there is no package '" + name + "'; the network has "
                        + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
        }
        return names;
    }

    private static IssuedTicket withAgents(IssuedTicket.Builder ticket, SiteState state) {
        return ticket.setAgent(state.getAgent())
                .setStandby(state.getVitalsList().stream()
                        .map(NodeVitals::getStandby)
                        .filter(address -> !address.isEmpty())
                        .findFirst()
                        .orElse(""))
                .build();
    }

    public TicketKeyList keys() {
        return list(backend.settings());
    }

    public TicketKeyList addKey(String who) {
        return list(audit.change(who, "ticket-key add", "", settings -> {
            List<TicketKey> keys = new ArrayList<>(settings.getTicketKeysList());
            if (keys.size() >= MAX_KEYS) {
                throw ApiException.conflict("there are already " + MAX_KEYS + " ticket keys; retire one first");
            }
            keys.add(MasterKeys.generate(SettingsEdits.nextTicketKeyId(settings), random::nextLong));
            return SettingsEdits.withTicketKeys(settings, keys);
        }));
    }

    public TicketKeyList retireKey(TicketKeyId request, String who) {
        int id = request.getId();
        return list(audit.change(who, "ticket-key retire", "key " + id, before -> {
            Settings settings = before.toBuilder().clearRetiredKeysTrustedIn().build();
            List<TicketKey> keys = new ArrayList<>(settings.getTicketKeysList());
            if (MasterKeys.newest(keys).getId() == id) {
                throw ApiException.conflict("key " + id + " signs new tickets; rotate to a newer key first");
            }
            if (settings.getLostTicketKeysList().contains(id)) {
                return SettingsEdits.withoutLostKey(settings, id);
            }
            if (!keys.removeIf(key -> key.getId() == id)) {
                throw ApiException.notFound("there is no ticket key " + id + "; there are "
                        + list(settings).getIdsList());
            }
            return SettingsEdits.withTicketKeys(settings, keys);
        }));
    }

    public TicketKeyList trustRetiredKeys(String who) {
        return list(audit.change(who, "ticket-key trust", "retired keys' seals", SettingsEdits::trustingRetiredKeys));
    }

    /** The addresses are a courtesy: a ticket needs no quorum of the site's shard. */
    private SiteState stateOf(int site) {
        try {
            Reply reply = shards.about(site, Query.newBuilder().setState(site)).reply();
            return reply.getStatesCount() == 0 ? SiteState.getDefaultInstance() : reply.getStates(0);
        } catch (OperationFailedException e) {
            return SiteState.getDefaultInstance();
        }
    }

    private Map<Integer, SiteState> statesOfAll() {
        Map<Integer, SiteState> states = new HashMap<>();
        shards.sweep(page -> Query.newBuilder().setOverview(page))
                .values()
                .forEach(answer -> answer.reply().getStatesList().forEach(state -> states.put(state.getSite(), state)));
        return states;
    }

    private static TicketKeyList list(Settings settings) {
        return TicketKeyList.newBuilder()
                .addAllIds(SettingsEdits.ticketKeyIds(settings))
                .build();
    }
}
