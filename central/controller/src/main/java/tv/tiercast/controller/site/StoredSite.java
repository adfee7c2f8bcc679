package tv.tiercast.controller.site;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.controller.link.AgentLink;
import tv.tiercast.controller.node.Counter;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.controller.operator.LoadSample;
import tv.tiercast.controller.operator.SavedStories;
import tv.tiercast.controller.operator.ShardView;
import tv.tiercast.controller.operator.SiteView;
import tv.tiercast.controller.operator.StandingFallback;
import tv.tiercast.controller.operator.ViewerEvent;
import tv.tiercast.controller.query.Queries;
import tv.tiercast.controller.story.LoadSeries;
import tv.tiercast.controller.story.SiteReports;
import tv.tiercast.controller.wire.Declare;
import tv.tiercast.controller.wire.HeardOwners;
import tv.tiercast.controller.wire.PeerMessage;
import tv.tiercast.controller.wire.ShardEntry;
import tv.tiercast.controller.wire.SiteWrite;
import tv.tiercast.core.chain.SiteFacts;
import tv.tiercast.core.chain.StoredStep;
import tv.tiercast.core.fit.Shortage;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.protocol.chain.BrokenRule;
import tv.tiercast.protocol.chain.ChainStep;
import tv.tiercast.protocol.chain.SiteAppend;
import tv.tiercast.protocol.chain.SiteGrant;
import tv.tiercast.protocol.chain.SiteReceipt;
import tv.tiercast.protocol.chain.StoredChain;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ports.PortsWrite;
import tv.tiercast.protocol.ports.SitePorts;
import tv.tiercast.protocol.site.FallbackNotice;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.site.ToSite;
import tv.tiercast.protocol.vitals.NodeVitals;
import tv.tiercast.protocol.vitals.ViewerDamage;

/**
 * One site on one replica. Its owner writes the records, and the replica checks and keeps them. Queries are answered from
 * the base of the chain, which is what the site is known to have delivered.
 */
public final class StoredSite implements SiteView {
    private static final Logger LOG = LoggerFactory.getLogger(StoredSite.class);

    private final SiteLog log;
    private final SiteHost host;
    private final LostDeclarations lost;
    private final AgentFeeds agents;
    private final OwnerPolicy policy;
    private final WriteQueue writes;
    private final WriteIntake intake;
    private final SiteRevisions revisions;
    private final OwnerSurvey survey;
    private final NewsWatch news;
    private final SiteReports reports = new SiteReports();
    private final LoadSeries series = new LoadSeries();

    /** Replaced with each grant. */
    private OwnerContact owner;

    public StoredSite(SiteLog log, SiteHost host) {
        this.log = log;
        this.host = host;
        this.lost = new LostDeclarations(log, host);
        this.agents = new AgentFeeds(log, host, lost);
        this.policy = new OwnerPolicy(host);
        this.writes = new WriteQueue(log, host);
        this.news = new NewsWatch(log.news, host, reports, writes);
        this.intake = new WriteIntake(log, host, agents, writes, policy);
        this.owner = new OwnerContact(host, false);
        this.revisions = new SiteRevisions(log, host, lost, () -> owner.isConnected() && owner.hasForwarder());
        this.survey = new OwnerSurvey(log, host, question -> owner.ways().forEach(way -> agents.reply(way, question)));
    }

    public SiteLog log() {
        return log;
    }

    public WriteQueue writes() {
        return writes;
    }

    /** Only for a leader. {@code wallMs} is a time of day that has surely come. */
    public void queueRevisions(long wallMs) {
        revisions.propose(writes, wallMs);
    }

    /** Has a leader queue the alarms and refusals that the log lacks. */
    public void lookForNews(ShardView shard) {
        news.tick(() -> Queries.state(shard, this));
    }

    /** Whether a follower may have to send the receipt for its next write, or would misjudge a cut without it. */
    public boolean mattersToFollowers() {
        return owner.isRelayed() || writes.movesMany();
    }

    /**
     * It throws nothing, whatever the site has put in the write. Returns false if that has only added plain records, so that
     * nobody but their owner has anything to hear.
     */
    public boolean apply(long index, SiteWrite write, ShardEntry entry) {
        if (!log.enter(index)) {
            return true;
        }
        long wallMs = entry.getWallMs();
        switch (write.getCallCase()) {
            case APPEND -> {
                return applyAppend(write.getAppend(), entry.getFormat(), wallMs);
            }
            case CLAIM -> applyClaim(write, wallMs);
            case NEWS ->
                log.news.apply(id(), write.getNews(), wallMs, host.node().chronicler());
            case PORTS -> log.store(write.getPorts());
            default -> log.revise(write, wallMs);
        }
        return true;
    }

    /** Follows an entry for which {@link #apply} has returned true. */
    public void afterEntry() {
        agents.push();
        revisions.settle();
    }

    /** Takes a message from an agent, which may or may not be the owner. */
    public void onMessage(MessageOrigin origin, FromSite message) {
        if (awaitsTrust(origin.link(), message)) {
            return;
        }
        if (message.hasPorts()) {
            takeBack(origin, message);
            return;
        }
        boolean forLeader = lost.findIn(message.getTableTerms());
        if (origin.link() != null) {
            agents.onMessage(origin.link(), message);
        }
        if (message.getHello().getLocalRefusalsCount() > 0) {
            reports.onHello(message, host.node().clock().likeliestMs());
        }
        forLeader |= message.hasSummary() && !intake.demandsOpening(origin, message.getClockId()) && message.getRelay();
        if (log.keeper().isGranted(message.getClockId())
                && !log.awaitsClaim(host.node().fleet())) {
            owner.onMessage(origin, message);
            policy.onOwnersVitals(message.getSummary().getVitalsList());
            reports.onMessage(message, host.node().clock().likeliestMs());
            forLeader |= message.hasLinkStates() && !survey.onAnswer(message);
            revisions.settle();
        } else if (message.hasHello() && origin.link() != null) {
            owner.onStranger(origin.link());
        }
        forLeader |= message.hasClaim() && intake.onClaim(origin, message, owner);
        forLeader |= message.hasAppend() && intake.onAppend(origin, message.getAppend());
        if (forLeader && origin.link() != null && !host.isLeading()) {
            host.tellLeader(PeerMessage.newBuilder().setPassedOn(message));
        }
    }

    private boolean awaitsTrust(@Nullable AgentLink link, FromSite message) {
        boolean doubted = lost.needsTrust(message.getTableTerms());
        if (doubted && link != null) {
            link.doubts().add(id());
        }
        return doubted || (link != null && link.doubts().cover(id()));
    }

    /** Takes what the leader has for an agent that this replica relays for. */
    public void onPassBack(ToSite message) {
        agents.onPassBack(message);
    }

    public void onDeclaration(int caller, long call, Declare.Item item) {
        revisions.hold(caller, call, item);
    }

    /** Called several times a second, and when this replica starts to lead. */
    public void tick() {
        afterEntry();
        survey.tick();
        onFolded(log.folds().tick(host.node().folder(), host.nowMs(), wallMs()));
        if (agents.isGrantOnItsWay()) {
            owner.onSignOfLife();
        }
        if (series.isDue(id(), host.nowMs())) {
            sample();
            log.audit.forgetCopied(host.node().fleet().settings().getAuditCopiedWallMs());
        }
    }

    /** Takes over the agents of the site that this one replaces, and what they have said of their tables. */
    public void inherit(StoredSite former) {
        agents.inherit(former.agents);
        lost.inherit(former.lost);
    }

    /** Sends its agents what they lack. */
    public void push() {
        agents.push();
    }

    /** Whether viewers wait for the leader to commit an operator's cut. A link's waits for no leader. */
    public boolean awaitsCut() {
        return revisions.holdsCut();
    }

    /** Adds its owner, if this replica has lately heard that itself. */
    public void listIfHeard(HeardOwners.Builder heard, long withinMs) {
        long agoMs = owner.directSilenceMs();
        if (agoMs <= withinMs) {
            heard.addSite(id()).addEpoch(owner().getEpoch()).addAgoMs((int) agoMs);
        }
    }

    /** Takes another replica's word of that. */
    public void onOwnerHeard(long epoch, long agoMs) {
        if (epoch == owner().getEpoch() && !log.awaitsClaim(host.node().fleet())) {
            owner.onHeardAgo(agoMs);
        }
    }

    /** Whether its owner is alive, and has no link to this replica. */
    public boolean isLinkedElsewhere() {
        return owner.isConnected() && !owner.isLinked();
    }

    /** Sends the revision again, since that agent has not confirmed it. */
    public void repeatRevision(AgentLink link) {
        agents.repeatRevision(link);
    }

    /** Whether its owner finds no good way to this replica, and has long gone through the others. */
    public boolean avoidsThisReplica() {
        return owner.avoidsThisReplica();
    }

    public boolean isConnected() {
        return owner.isConnected();
    }

    public int id() {
        return log.site();
    }

    @Override
    public SiteFacts facts() {
        return log.delivered();
    }

    @Override
    public SiteFacts unconfirmedFacts() {
        return log.stored();
    }

    @Override
    public StoredChain stored() {
        return log.keeper().stored();
    }

    @Override
    public boolean mayKnow(long viewer) {
        return log.folds().mayKnow(viewer);
    }

    @Override
    public long flawFoundWallMs() {
        return log.folds().flawFoundWallMs();
    }

    @Override
    public int dark() {
        return isConnected() ? reports.dark() : 0;
    }

    @Override
    public Budget dueBudget() {
        return revisions.dueBudget();
    }

    /** Without the owner's count the ledger's marks must do. Counting here would compile a catalog on the site's word. */
    @Override
    public Shortage shortage() {
        return owner.summary().hasShortage()
                ? Shortage.of(owner.summary().getShortage())
                : new Shortage(facts().rationed(), facts().rationed() > 0, 0);
    }

    @Override
    public Owner owner() {
        return log.keeper().granted();
    }

    @Override
    public LastOpener lastOpener() {
        return log.lastOpener();
    }

    @Override
    public void askOwner(Runnable then) {
        if (isConnected()) {
            survey.ask(then);
        } else {
            then.run();
        }
    }

    @Override
    public LinkStates links() {
        return survey.links();
    }

    @Override
    public boolean hasFreshLinks() {
        return survey.isFresh(facts().owner().getClockId(), siteNowMs());
    }

    @Override
    public List<ViewerDamage> damaged() {
        return survey.damaged();
    }

    @Override
    public @Nullable StandingFallback fallback() {
        FallbackNotice cut = owner.summary().getUnstoredCut();
        return cut.getNumber() > facts().version()
                ? StandingFallback.newBuilder()
                        .setBudgetKbps(cut.getBudgetKbps())
                        .setLoadKbps(cut.getLoadKbps())
                        .setMoved(cut.getViewers())
                        .setParked(cut.getParked())
                        .setLastedMs(Math.max(0, siteNowMs() - cut.getSinceMs()))
                        .build()
                : null;
    }

    @Override
    public boolean isUnreported() {
        return revisions.isUnreported();
    }

    @Override
    public Optional<Boolean> steersVideo() {
        return reports.steersVideo();
    }

    @Override
    public boolean isUntold(long viewer) {
        return isConnected() && reports.isUntold(viewer);
    }

    @Override
    public boolean isMisranked(long viewer) {
        return owner().getEpoch() != 0 && reports.isMisranked(viewer);
    }

    @Override
    public long keysVersion() {
        return isUnreported()
                ? 0
                : reports.keysVersion(owner(), host.node().fleet().keysVersion(id()));
    }

    @Override
    public long siteNowMs() {
        return owner.siteNowMs();
    }

    @Override
    public long wallMs() {
        return host.node().clock().likeliestMs();
    }

    @Override
    public Contact contact() {
        SiteSummary summary = owner.summary();
        boolean delivered = facts().budget().getRevision() > 0; // the log of 0.5.0 does not say
        boolean pending = owner().getEpoch() != 0
                && (!delivered
                        || !log.isFigureSaved()
                        || LinkKbps.allowedBy(dueBudget()).differsFrom(LinkKbps.allowedBy(facts().budget())));
        return new Contact(
                isConnected(),
                owner.silentMs(),
                delivered ? facts().version() : 0,
                pending,
                summary.getForwarderDown(),
                summary.getSentBytes(),
                summary.getSentKbps());
    }

    @Override
    public SavedStories storiesAbout(long viewer) {
        return log.folds().stories().about(viewer);
    }

    @Override
    public List<ViewerEvent> localRefusals(long viewer) {
        return reports.refusalsOf(viewer);
    }

    @Override
    public Collection<Declaration> declared() {
        return log.audit.all();
    }

    @Override
    public List<NodeVitals> vitals() {
        return isConnected() ? reports.vitals() : List.of();
    }

    @Override
    public List<LoadSample> series() {
        return series.samples();
    }

    @Override
    public SitePorts ports() {
        return log.ports();
    }

    private void takeBack(MessageOrigin origin, FromSite message) {
        SitePorts table = message.getPorts();
        if (table.getSite() != id()
                || !log.hasLostPorts(table.getVersion(), host.node().fleet())) {
            return;
        }
        if (host.isLeading()) {
            writes.addPorts(PortsWrite.newBuilder()
                    .setTable(table)
                    .setReplacesVersion(ports().getVersion())
                    .build());
        } else if (origin.link() != null) {
            host.tellLeader(PeerMessage.newBuilder().setPassedOn(message));
        }
    }

    private void applyClaim(SiteWrite write, long wallMs) {
        long epoch = owner().getEpoch();
        SiteGrant grant = log.claim(write.getClaim(), write.getGeneration(), wallMs);
        if (owner().getEpoch() != epoch) {
            owner = new OwnerContact(host, host.isLeading());
            policy.onGranted(id(), owner());
            survey.onNewOwner();
            if (epoch != 0 && !owner().getReopened()) {
                // Its last refusals may have gone with it.
                host.node().chronicler().onRefusalsMissed(id(), wallMs);
            }
        }
        agents.send(grant);
    }

    private boolean applyAppend(SiteAppend append, int format, long wallMs) {
        boolean confirms = !log.keeper().isInForce(append.getSavedRevision());
        long budgetVersion = log.budgetVersion();
        boolean afterLoss = log.followsLoss();
        SiteReceipt receipt;
        try {
            receipt = log.append(
                    append, format, wallMs, (step, lateMs, before) -> onDelivered(step, lateMs, afterLoss, wallMs));
        } catch (RuntimeException e) {
            // Stopping would stop every replica, and again at each start. The owner opens its site again.
            LOG.error("An append of site {} has failed, as it does on every replica", id(), e);
            host.node().counters().count(Counter.RECORDS_REJECTED);
            receipt = SiteReceipt.newBuilder()
                    .setAsker(append.getClockId())
                    .setBroken(BrokenRule.UNFIT_STEP)
                    .setDetail(e.toString())
                    .build();
        }
        agents.send(receipt);
        if (receipt.getBroken() == BrokenRule.UNFIT_STEP || receipt.getBroken() == BrokenRule.TOO_FAR_AHEAD) {
            intake.onUnfit(receipt.getDetail());
        }
        if (log.budgetVersion() != budgetVersion) {
            sample();
        }
        onFolded(log.folds().keepWithinBound(wallMs));
        return confirms || log.budgetVersion() != budgetVersion;
    }

    private void onFolded(@Nullable String flaw) {
        if (flaw != null) {
            intake.onUnfit(flaw);
        }
    }

    private void sample() {
        long wallMs = host.node().clock().likeliestMs();
        long sentKbps = isConnected() ? owner.summary().getSentKbps() : 0;
        StandingFallback fallback = fallback();
        if (fallback != null) {
            series.sample(wallMs, fallback, facts().viewers(), sentKbps);
        } else if (owner.isHeard() && facts().owner().getEpoch() != 0) {
            series.sample(wallMs, facts(), sentKbps);
        }
    }

    private void onDelivered(StoredStep step, long lateWallMs, boolean afterLoss, long wallMs) {
        if (step.isOpening()) {
            ChainStep opening = step.opening();
            host.node().counters().count(Counter.SITES_OPENED);
            host.node().chronicler().onOpening(opening.getOpening(), opening.getEndedCut(), afterLoss, wallMs);
        } else {
            host.node().counters().countApplied(step);
            host.node().chronicler().onRecord(step, lateWallMs, wallMs);
        }
    }
}
