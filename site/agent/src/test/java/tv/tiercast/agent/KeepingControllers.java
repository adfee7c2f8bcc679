package tv.tiercast.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import tv.tiercast.core.chain.ChainKeeper;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.core.link.LinkState;
import tv.tiercast.protocol.Planning;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteClaim;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.site.Digest;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteRequest;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.Platform;

/** The same replicas for a site that plans. They keep its chain, and show tests its base and its owner's link states. */
final class KeepingControllers extends ScriptedControllers {
    ChainKeeper keeper = new ChainKeeper(new Ledger(SITE));

    final List<SiteAppend> appends = new ArrayList<>();
    long uplinkKbps = BUDGET_KBPS;
    long commitMs;
    /** So many grants are committed, and lost on their way. */
    int lostGrants;

    private final List<SiteRecord> delivered = new ArrayList<>();
    private long questions;

    KeepingControllers(Platform platform, TicketKey master, List<Address> listen) {
        super(platform, master, listen);
        echoes = true;
    }

    @Override
    void allowFallbacks() {}

    @Override
    long timeToEcho(Link link) {
        return timeOfAgentAt(link);
    }

    @Override
    Planning planning() {
        return Planning.AT_SITES;
    }

    @Override
    Owner owner() {
        return keeper.granted();
    }

    @Override
    void declare(long kbps) {
        Declaration cut = Declaration.newBuilder()
                .setSource("operator")
                .setSequence(keeper.declared().revision())
                .setKbps(kbps)
                .build();
        keeper.revise(declared -> declared.declare(cut));
        replicaOf.keySet().forEach(link -> send(link, standing()));
    }

    @Override
    void lower(long viewer, int kbps) {
        declare(kbps);
    }

    @Override
    void endCut(Reason reason) {
        declare(BUDGET_KBPS);
    }

    @Override
    void publish(NetworkConfig next) {
        super.publish(next);
        replicaOf.keySet().forEach(link -> send(link, standing().clearDeclared()));
    }

    @Override
    void raiseGoals() {
        NetworkConfig.Builder next = network.toBuilder().setVersion(network.getVersion() + 1);
        next.getPolicyBuilder().clearMinScore().addAllMinScore(List.of(4.2, 4.2, 4.2, 4.2));
        publish(next.build());
    }

    @Override
    void takeFromSite(UnaryOperator<Budget> fact) {}

    @Override
    long linkKbps() {
        return ledger.budget().getLinkKbps();
    }

    @Override
    long oldestMeasurementMs() {
        SiteRecord newest = log.get(log.size() - 1);
        assertThat(newest.hasOldestMeasurementMs()).isTrue();
        return newest.getOldestMeasurementMs();
    }

    @Override
    boolean hasSurveyOfOwner() {
        return summary.getOpen() && hasFreshStates();
    }

    @Override
    void commit(SiteRecord.Builder draft) {
        throw new UnsupportedOperationException("only the site writes records");
    }

    @Override
    int followLine(long viewer) {
        return kbpsOf(viewer);
    }

    @Override
    void onMessage(Link link, FromSite message) {
        boolean owner = keeper.isGranted(message.getClockId());
        if (owner) {
            onOwner(link, message);
        } else if ((message.hasHello() || message.hasSummary()) && !deafToStrangers) {
            send(link, standing().setGranted(owner()));
        }
        if (replicaOf.get(link) != leader && !message.getRelay()) {
            return;
        }
        linkOfClock.put(message.getClockId(), link);
        if (message.hasClaim()) {
            claim(link, message, owner);
        }
        if (message.hasAppend()) {
            appends.add(message.getAppend());
            if (settlesRequests && (owner || !deafToStrangers)) {
                afterACommit(() -> store(link, message.getAppend()));
            }
        }
    }

    private void afterACommit(Runnable apply) {
        if (commitMs == 0) {
            apply.run();
        } else {
            loop.schedule(commitMs, TimeUnit.MILLISECONDS, apply);
        }
    }

    /** Each record that an owner has sent, whether or not it was stored or voided. */
    List<SiteRecord> proposed() {
        return appends.stream()
                .flatMap(append -> append.getStepsList().stream())
                .filter(ChainStep::hasRecord)
                .map(ChainStep::getRecord)
                .distinct()
                .toList();
    }

    private void store(Link link, SiteAppend append) {
        long storedVersion = keeper.chain().end().version();
        SiteReceipt receipt = keeper.append(
                append,
                (step, rows, before) ->
                        delivered.add(step.hasOpening() ? requestsKeptBy(step.getOpening()) : step.getRecord()));
        send(link, ToSite.newBuilder().setReceipt(receipt));
        ledger = keeper.chain().end();
        log.clear();
        log.addAll(delivered);
        keeper.chain().tail().forEach(step -> log.add(step.getRecord()));
        log.stream().filter(record -> record.getVersion() > storedVersion).forEach(this::noteRequests);
    }

    /** A record of the requests that an opening has and the delivered records have not. */
    private SiteRecord requestsKeptBy(SiteSnapshot opening) {
        Map<Long, Long> keys = new HashMap<>();
        delivered.stream()
                .flatMap(record -> record.getChangesList().stream())
                .filter(change -> change.getRequestKey() != 0)
                .forEach(change -> keys.put(change.getViewer(), change.getRequestKey()));
        Ledger opened = Ledger.fromSnapshot(opening);
        SiteRecord.Builder record =
                SiteRecord.newBuilder().setVersion(opened.version()).setOwner(opened.owner());
        for (int slot = 0; slot < opened.size(); slot++) {
            if (opened.requestKey(slot) != keys.getOrDefault(opened.viewer(slot), 0L)) {
                record.addChangesBuilder().setViewer(opened.viewer(slot)).setRequestKey(opened.requestKey(slot));
            }
        }
        return record.build();
    }

    /** As far as their record shows them. A measured request's link carries at least the tier that it got. */
    private void noteRequests(SiteRecord record) {
        record.getChangesList().stream()
                .filter(change -> change.getRequestKey() != 0)
                .forEach(change -> settled.add(SiteRequest.newBuilder()
                        .setViewer(change.getViewer())
                        .setPriority(change.getPriority())
                        .setLink(record.hasOldestMeasurementMs() ? LinkState.of(change.getKbps(), 0) : LinkState.NONE)
                        .build()));
    }

    private void onOwner(Link link, FromSite message) {
        ownerHeardMs = loop.nowMs();
        siteMinusOwnMs = message.getNowMs() - loop.nowMs();
        keysVersionHeard = message.getKeysVersion();
        if (message.hasHello()) {
            attaches += replicaOf.get(link) == leader ? 1 : 0;
            sendWithKeys(link, standing().setGranted(owner()), owner());
        }
        if (message.hasKeyNote()) {
            keyNote = message.getKeyNote().toBuilder()
                    .setEpoch(owner().getEpoch())
                    .build();
        }
        if (message.hasSummary()) {
            take(message.getSummary());
            boolean behind = summary.getKnownRevision() < keeper.declared().revision()
                    || summary.getEntryVersion() < network.getVersion();
            send(link, (behind ? standing() : ToSite.newBuilder()).setWantLinkStates(++questions));
        }
        if (message.hasLinkStates()) {
            LinkStates states = message.getLinkStates();
            measurements.accept(
                    message.getClockId(),
                    Digest.newBuilder()
                            .setSeq(states.getId())
                            .setFull(true)
                            .setOldestMeasurementMs(message.getNowMs())
                            .addAllViewer(states.getViewerList())
                            .addAllLink(states.getLinkList())
                            .build());
        }
    }

    private ToSite.Builder standing() {
        ToSite.Builder message = ToSite.newBuilder();
        message.getEntryBuilder()
                .setConfigVersion(network.getVersion())
                .setParkingAllowedIn(network.getVersion())
                .getConfigBuilder()
                .setUplinkKbps(uplinkKbps)
                .setTvShare(1);
        return served ? message.setDeclared(keeper.declared().message()) : message;
    }

    private void claim(Link link, FromSite message, boolean owner) {
        attaches++;
        if (!mayReplace(keeper.granted(), message.getAttach()) && !owner) {
            send(link, ToSite.newBuilder().setGranted(keeper.granted()));
            return;
        }
        SiteClaim claim = message.getClaim().toBuilder()
                .setOwner(successorOf(keeper.granted(), message))
                .build();
        SiteGrant grant = keeper.claim(claim, wallMs.getAsLong());
        ownerHeardMs = loop.nowMs();
        if (lostGrants-- <= 0) {
            sendWithKeys(link, standing().setGrant(grant), grant.getOwner());
        }
        if (!deafToStrangers) {
            replicaOf.keySet().forEach(each -> send(each, ToSite.newBuilder().setGranted(grant.getOwner())));
        }
    }
}
