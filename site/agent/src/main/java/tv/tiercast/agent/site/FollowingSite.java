package tv.tiercast.agent.site;

import com.google.common.math.LongMath;
import java.util.List;
import tv.tiercast.agent.fallback.FallbackState;
import tv.tiercast.agent.fallback.SiteFallback;
import tv.tiercast.agent.gate.InstallBacklog;
import tv.tiercast.agent.gate.InstallGate;
import tv.tiercast.agent.gate.Installer;
import tv.tiercast.agent.gate.TableTrust;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Table;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.KeyNote;
import tv.tiercast.protocol.site.Mend;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.standby.Applied;

/** A site whose records the controllers plan. */
final class FollowingSite extends AgentSite {
    private final InstallBacklog backlog;
    private final InstallGate gate;
    private final Installer installer;
    private final SiteFallback fallback;
    private final Digests digests;
    private final LeaderClient leaderClient;
    private final LedgerOffer offer;

    private boolean tableSeen;
    private long attachedMs;
    private int attaches;

    FollowingSite(int id, double phase, LaneServices lane, SiteFailure failure) {
        super(id, phase, lane, failure);
        backlog = new InstallBacklog(id);
        gate = new InstallGate(backlog);
        installer = new Installer(id, backlog, gate, lane.forwarder(), this::onInstalled);
        fallback = new SiteFallback(
                ownerDetector,
                backlog,
                installer,
                audience,
                lane.viewers().ladders(),
                lane.fallbacks(),
                lane.platform()::survive);
        briefings.dateRecordsIn(backlog);
        digests = new Digests(audience, backlog, link, vitals);
        leaderClient = new LeaderClient(id, ownership, backlog, gate, audience, digests, fallback);
        offer = new LedgerOffer(ownership, ownerDetector, installer);
    }

    @Override
    public Ledger delivered() {
        return backlog.delivered();
    }

    @Override
    public boolean isCutting() {
        return fallback.state().isUnderWay();
    }

    @Override
    void take(ControllerLink from, ToSite message, long nowMs) {
        if (message.hasKeys()) {
            leaderClient.noteKeys(keyring.version());
        }
        if (message.hasSnapshot()) {
            gate.receive(message.getSnapshot());
        }
        receive(message.getRecordsList(), nowMs);
        observe(backlog.owner());
        if (message.hasAppliedBudget()) {
            installer.onAppliedBudget(message.getAppliedBudget());
        }
        if (message.hasFencedBy()) {
            ownerDetector.onAnswer(nowMs);
            ownerDetector.onRefused(message.getFencedBy().getEpoch(), nowMs);
            observe(message.getFencedBy());
        }
        message.getPassedOnList().forEach(cut -> fallback.onPassedOn(cut, shard(), lane.clock(), this::wake));
        if (message.getWantFullDigest()) {
            digests.resendAllTo(from);
        }
        if (message.getWantSnapshot() && shard().isLedThrough(from)) {
            ownerDetector.onAnswer(nowMs);
            offer.onAsked(from, backlog.trust(), nowMs);
        }
    }

    @Override
    void takeForwarderLink(boolean up) {
        offer.cancel();
        installer.onLink(up, ownership.epoch());
    }

    @Override
    void take(ForwarderEvent event, long nowMs) {
        if (event.hasTable() || event.hasInstalled() || event.hasCounters()) {
            leaderClient.noteSaved(event);
        }
        switch (event.getBodyCase()) {
            case TABLE -> onTable(event.getTable());
            case INSTALLED -> {
                fallback.prepareToTell();
                installer.onInstalled(event.getInstalled());
            }
            case REJECTED -> installer.onRejected(event.getRejected(), ownership.epoch(), nowMs);
            case CAPACITY -> {
                installer.onCapacity(event.getCapacity());
                fallback.advance(shard(), link.kbps(), nowMs);
            }
            case ROSTER -> backlog.onRoster(event.getRoster());
            case APPLIED -> onApplied(event.getApplied());
            default -> {}
        }
    }

    @Override
    long work(ShardRoute shard, boolean forwarderDown, long nowMs) {
        link.follow(backlog.budget(), backlog.installed(), backlog.trust().restsOnDisk());
        fallback.advance(shard, link.kbps(), nowMs);
        installer.advance(
                ownership.epoch(),
                keyring.note(),
                link.kbps(),
                shard.cutOff(nowMs),
                fallback.state().holdsGate(),
                nowMs);
        if (ownership.owned() && backlog.installed().owner().getEpoch() == ownership.epoch()) {
            catchUpIfWanted(backlog.installed(), nowMs);
        }
        // A site that is cut off cannot know whether its budget has been cut too.

        if (shard.cutOff(nowMs) || isOverloaded()) {
            audience.loss().onOverfull(nowMs);
        }
        if (countPeriod(!forwarderDown && !shard.cutOff(nowMs), nowMs)) {
            digests.survey();
        }
        serveViewers(backlog.installed(), !forwarderDown && gate.mend() == null, backlog.followed(), nowMs);
        // Without the table, a claim would be answered with a snapshot, which needs a mend.
        if ((tableSeen || forwarderDown)
                && nowMs - attachedMs >= attachEveryMs(nowMs)
                && leaderClient.attach(
                        shard, claimer.attach(tableSeen, keyring.revokedTokens()), keyring.kept(), attaches, nowMs)) {
            attachedMs = nowMs;
            attaches++;
        }
        if (ownership.owned()) {
            leaderClient.advance(shard, forwarderDown, nowMs);
        }
        return isAtRest() ? LongMath.saturatedAdd(attachedMs, attachEveryMs(nowMs)) : 0;
    }

    @Override
    void passOn(KeyNote keys, long nowMs) {
        leaderClient.tellReplicas(shard(), keys, nowMs);
    }

    @Override
    void onTurn(SiteOwnership.Turn turn, long nowMs) {
        if (turn == SiteOwnership.Turn.GAINED) {
            installer.readTable(ownership.epoch());
            digests.restart(nowMs);
        } else if (turn == SiteOwnership.Turn.LOST) {
            installer.standBy();
            leaderClient.onNewClock();
        }
    }

    @Override
    long tableVersion() {
        return backlog.installed().version();
    }

    @Override
    boolean isOverloaded() {
        return delivered().loadKbps() > Math.min(link.kbps(), backlog.budgetKbps());
    }

    @Override
    boolean isShutOut() {
        return installer.isShutOut();
    }

    /** Whether nothing is under way, so that only an event or a chore can give {@link #advance} work. */
    private boolean isAtRest() {
        return (ownership.owned() ? caughtUp() && !digests.due() : !claimer.isSeizing())
                && installer.isSettled()
                && backlog.version() == backlog.installed().version()
                && backlog.trust() != TableTrust.AWAITING_STANDBY
                && gate.mend() == null
                && fallback.state() == FallbackState.NONE
                && backlog.delivered().loadKbps() <= backlog.budgetKbps()
                && backlog.budgetKbps() <= link.kbps();
    }

    @Override
    public boolean flowing() {
        Mend mend = gate.mend();
        // Behind a fallback's question, a request is planned on top of the answer, and need not wait for its commit.
        return installer.inStep()
                && (mend == null
                        ? fallback.notice() == null
                        : mend.getFallen() && !fallback.state().isUnderWay())
                && shard().takesRequests(lane.clock().nowMs());
    }

    private void receive(List<SiteRecord> records, long nowMs) {
        long answeredSeq = backlog.throughSeq();
        long hadVersion = backlog.version();
        for (SiteRecord record : records) {
            if (gate.receive(record, ownership.clockId()) == InstallGate.Receipt.GAP) {
                leaderClient.catchUp();
                break;
            }
        }
        if (shard().mayBeReadingBacklog(nowMs)) {
            gate.doubtCutsAfter(hadVersion);
        }
        if (backlog.throughSeq() > answeredSeq && audience.lastSeq() > answeredSeq) {
            shard().answeredAfter(Math.max(0, nowMs - audience.sentMsAfter(answeredSeq)));
        }
    }

    private void onApplied(Applied applied) {
        if (applied.hasNote()) {
            onNote(applied.getNote(), applied.getVersion(), backlog.owner());
        }
        installer.onApplied(applied, ownership.epoch());
        observe(backlog.owner());
    }

    private void onTable(Table table) {
        tableSeen = true;
        installer.onCapacity(table.getCapacity());
        // With no owner about, as when the site is cut off, any agent that knows better mends the table, under its
        // epoch.
        installer.onTable(
                table,
                ownerDetector.ownerIsAlive() ? 0 : ownership.highestEpoch(),
                ownership.clockId(),
                keyring.note(),
                SiteFallback.leaseEndMs(shard(), lane.clock().nowMs()));
        ControllerLink adopter = offer.onTable(table.getEpoch());
        if (adopter != null) {
            adopter.send(leaderClient
                    .header(lane.clock().nowMs())
                    .setAdopt(backlog.newest().snapshot())
                    .setAdoptRestsOnDisk(backlog.trust().restsOnDisk())
                    .setKeepsCatalog(lane.controllers().keepsCatalog())
                    .setKeptKeys(keyring.kept())
                    .build());
        }
    }

    private void onInstalled(List<SiteRecord> records, boolean whole) {
        long nowMs = lane.clock().nowMs();
        audience.onInstalled(
                backlog.delivered(), records, whole, backlog.trust().restsOnDisk(), nowMs);
        fallback.onInstalled(nowMs);
        if (whole || records.stream().anyMatch(SiteRecord::hasBudget)) {
            leaderClient.reportInstalled();
        }
    }

    private long attachEveryMs(long nowMs) {
        if (!ownership.owned()) {
            return claimEveryMs(nowMs);
        }
        // Controllers on a new link may have lost what the claim hands back.
        if (shard().lastOpenedMs() > attachedMs) {
            return 0;
        }
        return keysEveryMs();
    }
}
