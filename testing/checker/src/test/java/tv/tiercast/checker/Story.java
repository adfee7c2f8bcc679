package tv.tiercast.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.checker.history.BranchReading;
import tv.tiercast.checker.history.DeclarationAnswered;
import tv.tiercast.checker.history.DeclarationSent;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultUndone;
import tv.tiercast.checker.history.Granted;
import tv.tiercast.checker.history.History;
import tv.tiercast.checker.history.HistoryStore;
import tv.tiercast.checker.history.HistoryWriter;
import tv.tiercast.checker.history.RecentReports;
import tv.tiercast.checker.history.ReportBounds;
import tv.tiercast.checker.history.RequestSent;
import tv.tiercast.checker.history.RunEvent;
import tv.tiercast.checker.history.RunHeader;
import tv.tiercast.checker.history.SiteEvent;
import tv.tiercast.checker.history.Stored;
import tv.tiercast.checker.history.Tally;
import tv.tiercast.checker.history.Uplink;
import tv.tiercast.checker.history.Window;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.DeviceConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.Policy;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.forwarder.Counters;
import tv.tiercast.protocol.forwarder.Decision;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.ledger.Change;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.ledger.PlannedStart;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.ledger.Refusal;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.ledger.SiteSnapshot;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;

/**
 * A history of one site, written by hand. Its base budget is 10,000 kbit/s; channels 1 to 4 have tiers
 * of 400, 1,500 and 4,500, the last at goal. A viewer's last digit is its priority: 1 is critical and 4 is basic.
 */
final class Story {
    final RunHeader.Builder header = RunHeader.newBuilder().setControllers(3).setNetwork(network());

    private final List<RunEvent> run = new ArrayList<>();
    private final List<SiteEvent> site = new ArrayList<>();
    private final List<Decision> undelivered = new ArrayList<>();
    private final Map<Long, Holding.Builder> netEffect = new LinkedHashMap<>();
    private final Map<Long, Holding> table = new LinkedHashMap<>();

    /** Otherwise deliveries show only net effects. */
    boolean showsDecisions = true;

    long configVersion = 1;

    /** What the tickets of those who ask from now on name. */
    String port = "";

    String device = "tv";

    /** How long the history goes on after the window. */
    int settlingS;

    /** If not 0, records bear a time of day: this many seconds after the story began. */
    double plannedAtS;

    private final Map<String, Long> linkBudgets = new HashMap<>();

    private long nowUs;
    private long version;
    private long parent;
    private long epoch;
    private long budgetKbps = 10_000;
    private long requestId;
    long fallbackNumber;

    Story() {
        site(SiteEvent.newBuilder().setDelivery(delivery().setWhole(true)));
    }

    /** A critical viewer on channel 1 and a basic one on channel 2, both at goal; version 2. */
    static Story twoViewers() {
        return new Story().at(1).joins(1, 1, 4_500).joins(4, 2, 4_500).at(2);
    }

    /** A site that has been opened with nobody in it. */
    static Story ofChain() {
        Story story = new Story();
        story.header.setAgentsPerSite(1);
        return story.opens();
    }

    /** The same with {@link #twoViewers}; version 1,026. */
    static Story chainOfTwo() {
        return ofChain().at(1).joins(1, 1, 4_500).joins(4, 2, 4_500).at(2);
    }

    /** An opened site with the branches east and west, of 6,000 kbit/s, and olt under east, of 5,000. */
    static Story ofRing() {
        Story story = new Story();
        story.header.setAgentsPerSite(1);
        return story.link("east", "", 6_000)
                .link("west", "", 6_000)
                .link("olt", "east", 5_000)
                .opens()
                .at(1);
    }

    private Story link(String name, String under, long kbps) {
        header.getNetworkBuilder()
                .getSitesBuilder(0)
                .addLinksBuilder()
                .setName(name)
                .setUnder(under)
                .setKbps(kbps)
                .setTvShare(1);
        return budget(name, kbps);
    }

    Story budget(String link, long kbps) {
        linkBudgets.put(link, kbps);
        return this;
    }

    /** Those who ask from now on are behind this link, each on a line of its own. */
    Story behind(String link) {
        port = link + "/";
        return this;
    }

    static Holding.Builder holds(long viewer, int channel, int kbps, Reason reason) {
        return Holding.newBuilder()
                .setViewer(viewer)
                .setChannel(channel)
                .setKbps(kbps)
                .setReason(reason);
    }

    Story at(double seconds) {
        nowUs = Math.round(seconds * 1e6);
        return this;
    }

    Story budget(long kbps) {
        budgetKbps = kbps;
        return this;
    }

    /** Records that nobody sees. */
    Story skips(int records) {
        version += records;
        parent = version;
        return this;
    }

    /** What the viewer had reported before the next record, one a second and the last half a second ago. */
    Story reported(long viewer, int... bandwidthsKbps) {
        RecentReports.Builder reports = RecentReports.newBuilder().setNumber(version + 1);
        for (int i = 0; i < bandwidthsKbps.length; i++) {
            addReport(reports, bandwidthsKbps.length - i - 0.5, 0, bandwidthsKbps[i]);
        }
        return site(SiteEvent.newBuilder().setViewer(viewer).setReports(reports));
    }

    /** From now on the viewer reports this bandwidth, every second. */
    Story measures(long viewer, int kbps) {
        return measures(viewer, kbps, 0);
    }

    Story measures(long viewer, int kbps, int lossPpm) {
        return reportsWithin(viewer, exactly(kbps).setLossPpm(lossPpm));
    }

    static ReportBounds.Builder exactly(int kbps) {
        return ReportBounds.newBuilder().setLeastKbps(kbps).setMostKbps(kbps);
    }

    Story reportsWithin(long viewer, ReportBounds.Builder bounds) {
        return site(SiteEvent.newBuilder().setViewer(viewer).setBounds(bounds));
    }

    /** The forwarder's counters. They are of the uplink alone. */
    Story counts(long loadKbps) {
        return site(SiteEvent.newBuilder()
                .setCounters(Counters.newBuilder().setAtUs(nowUs).setLoadKbps(loadKbps)));
    }

    /** Its link is ample, but no report arrives. */
    Story fallsSilent(long viewer) {
        return reportsWithin(viewer, exactly(50_000).setMostKbps(0).setMissed(3));
    }

    /** The forwarder is heard from every second, and nothing changes. */
    Story waitsUntil(int seconds) {
        while (nowUs < seconds * 1_000_000L) {
            nowUs += 1_000_000;
            shows(delivery());
        }
        return this;
    }

    /** The viewer asks, and a record refuses it for budget. */
    Story refuses(long viewer, int channel) {
        return refuses(viewer, channel, Reason.BUDGET);
    }

    Story refuses(long viewer, int channel, Reason reason) {
        SiteRecord.Builder record = SiteRecord.newBuilder()
                .addRefusals(Refusal.newBuilder()
                        .setViewer(viewer)
                        .setChannel(channel)
                        .setReason(reason));
        return asks(viewer, channel).commits(record).install().hears(viewer, Answer.Outcome.REFUSED, reason);
    }

    static void addReport(RecentReports.Builder reports, double ageS, int delayMs, int bandwidthKbps) {
        reports.addMeasuredAgoUs((int) (ageS * 1e6))
                .addDelayMs(delayMs)
                .addBandwidthKbps(bandwidthKbps)
                .addLossPpm(0);
    }

    Story joins(long viewer, int channel, int kbps) {
        return asks(viewer, channel)
                .delivers(holds(viewer, channel, kbps, Reason.REQUESTED))
                .hears(viewer, Answer.Outcome.ADMITTED, Reason.REQUESTED);
    }

    Story asks(long viewer, int channel) {
        return site(SiteEvent.newBuilder()
                .setViewer(viewer)
                .setRequest(RequestSent.newBuilder()
                        .setMadeUnder(7)
                        .setId(++requestId)
                        .setChannel(channel)
                        .setDevice(device)
                        .setPort(port.endsWith("/") ? port + viewer : port)
                        .setPriority(Priority.forNumber((int) viewer % 10))));
    }

    /** The answer to the newest request. */
    Story hears(long viewer, Answer.Outcome outcome, Reason reason) {
        return site(SiteEvent.newBuilder()
                .setViewer(viewer)
                .setAnswer(Answer.newBuilder()
                        .setMadeUnder(7)
                        .setId(requestId)
                        .setOutcome(outcome)
                        .setReason(reason)));
    }

    /** One record, of which the viewers are told. */
    Story delivers(Holding.Builder... holdings) {
        return commits(holdings).install();
    }

    Story deliversUntold(Holding.Builder... holdings) {
        return shows(commits(holdings).untoldInstall());
    }

    private Story commitsSnapshot(Holding.Builder... holdings) {
        SiteSnapshot.Builder snapshot = SiteSnapshot.newBuilder()
                .setOwner(Owner.newBuilder().setEpoch(epoch).setClockId(epoch))
                .setVersion(++version)
                .setConfigVersion(configVersion);
        for (Holding.Builder holding : holdings) {
            snapshot.addViewer(holding.getViewer())
                    .addNumber(holding.getNumber())
                    .addChannel(holding.getChannel())
                    .addKbps(holding.getKbps())
                    .addReason(holding.getReasonValue());
        }
        undelivered.add(Decision.newBuilder()
                .setSnapshot(snapshot)
                .setBudgetKbps(budgetKbps)
                .putAllLinkBudgetKbps(linkBudgets)
                .build());
        return this;
    }

    /** An owner opens the site with these viewers. Those that have no number get the opening's. */
    Story opens(Holding.Builder... holdings) {
        epoch++;
        parent = version + 1_024;
        version = parent - 1;
        for (Holding.Builder holding : holdings) {
            netEffect.put(holding.getViewer(), holding.getNumber() == 0 ? holding.setNumber(parent) : holding);
        }
        return commitsSnapshot(holdings).install();
    }

    /** An opening that leaves all other viewers as they are. */
    Story reopens(Holding.Builder... moved) {
        List.of(moved).forEach(holding -> table.put(holding.getViewer(), holding.build()));
        return opens(table.values().stream()
                .filter(holding -> holding.getChannel() != 0)
                .map(holding -> holding.toBuilder().clearNumber())
                .toArray(Holding.Builder[]::new));
    }

    /** The forwarder is back with no table, and the site is opened from the log. */
    Story reopensEmptyDisk(Holding.Builder... moved) {
        return shows(delivery().setWhole(true).setVersion(0)).grants().reopens(moved);
    }

    /** The forwarder is back with all that it had delivered. Call it after {@link #voids} or {@link #grants}. */
    Story returnsWithItsTable() {
        return shows(delivery().setWhole(true).setVersion(parent).addAllHoldings(table.values()));
    }

    /** The owner cuts without waiting for the controllers. */
    Story cutsEarly(long kbps, Holding.Builder... holdings) {
        return budget(kbps)
                .commits(SiteRecord.newBuilder().setEarly(true), holdings)
                .install();
    }

    /** The controllers acknowledge all that has been committed. */
    Story stores() {
        return run(RunEvent.newBuilder().setStored(Stored.newBuilder().setVersion(version)));
    }

    /** The next epoch is granted. What has not been delivered comes with it, and never reaches the forwarder. */
    Story grants() {
        Granted.Builder granted = Granted.newBuilder()
                .setEpoch(epoch + 1)
                .addLog(Decision.newBuilder().setSnapshot(SiteSnapshot.getDefaultInstance()))
                .addAllLog(undelivered);
        return voids().run(RunEvent.newBuilder().setGranted(granted));
    }

    /** What has not been delivered is dropped. */
    Story voids() {
        parent = undelivered.isEmpty() ? parent : undelivered.get(0).getRecord().getParent();
        undelivered.clear();
        netEffect.clear();
        return this;
    }

    /** The forwarder is killed, and starts again half a second later. */
    Story restartsForwarder(String disk) {
        fault(Fault.Kind.KILL, Fault.Target.FORWARDER, "disk=" + disk, 0.5)
                .site(SiteEvent.newBuilder().setForwarderUp(false));
        nowUs += 500_000;
        return this;
    }

    /** The site lowers viewers by itself, and tells them. */
    Story fallsBack(long kbps, Holding.Builder... holdings) {
        return fallsBackAfterSaving(0, kbps, holdings);
    }

    Story fallsBackAfterSaving(long savingUs, long kbps, Holding.Builder... holdings) {
        fallbackNumber = Math.max(version, fallbackNumber) + 1;
        budgetKbps = kbps;
        for (Holding.Builder holding : holdings) {
            told(holding.setNumber(fallbackNumber));
        }
        return shows(delivery().setSavingUs(savingUs), holdings);
    }

    Story told(Holding.Builder holding) {
        table.put(holding.getViewer(), holding.build());
        return site(SiteEvent.newBuilder()
                .setViewer(holding.getViewer())
                .setAssignment(Assignment.newBuilder()
                        .setNumber(holding.getNumber())
                        .setChannel(holding.getChannel())
                        .setKbps(holding.getKbps())));
    }

    /** What the link monitor reads from now on. */
    Story linkReads(long kbps) {
        return linkHasRead(kbps, 0);
    }

    Story linkReads(String link, long kbps) {
        return site(SiteEvent.newBuilder()
                .setBranch(
                        BranchReading.newBuilder().setLink(link).setKbps(kbps).setDueUs(nowUs)));
    }

    /** The same, written down late. */
    Story linkHasRead(long kbps, long lateUs) {
        return site(SiteEvent.newBuilder()
                .setUplink(
                        Uplink.newBuilder().setKbps(kbps).setReadingKbps(kbps).setDueUs(nowUs - lateUs)));
    }

    /** A record that reaches the forwarder only with the next. */
    Story commits(Holding.Builder... holdings) {
        return commits(SiteRecord.newBuilder(), holdings);
    }

    Story commits(SiteRecord.Builder record, Holding.Builder... holdings) {
        for (long voided = parent + 1; voided <= version; voided++) {
            undelivered.add(Decision.newBuilder()
                    .setRecord(SiteRecord.newBuilder().setVersion(voided))
                    .build());
        }
        record.setParent(record.getParent() == 0 ? parent : record.getParent());
        parent = ++version;
        record.setVersion(version)
                .setConfigVersion(configVersion)
                .setWallMs(plannedAtS == 0 ? 0 : 1_800_000_000_000L + Math.round(plannedAtS * 1e3));
        for (Holding.Builder holding : holdings) {
            netEffect.put(holding.getViewer(), holding.setNumber(version));
            record.addChanges(Change.newBuilder()
                    .setViewer(holding.getViewer())
                    .setChannel(holding.getChannel())
                    .setKbps(holding.getKbps())
                    .setReason(holding.getReason())
                    .setRequestKey(holding.getReason() == Reason.REQUESTED ? 1 : 0));
        }
        undelivered.add(Decision.newBuilder()
                .setRecord(record)
                .setBudgetKbps(budgetKbps)
                .putAllLinkBudgetKbps(linkBudgets)
                .build());
        return this;
    }

    Story install() {
        netEffect.values().forEach(this::told);
        return shows(untoldInstall());
    }

    Delivery.Builder untoldInstall() {
        fallbackNumber = 0;
        Delivery.Builder delivery = delivery().addAllDecisions(showsDecisions ? undelivered : List.of());
        netEffect.values().forEach(delivery::addHoldings);
        undelivered.clear();
        netEffect.clear();
        return delivery;
    }

    Story shows(Delivery.Builder delivery, Holding.Builder... holdings) {
        List.of(holdings).forEach(delivery::addHoldings);
        return site(SiteEvent.newBuilder().setDelivery(delivery));
    }

    Delivery.Builder delivery() {
        return Delivery.newBuilder()
                .setAtUs(nowUs)
                .setVersion(version)
                .setFallbackNumber(fallbackNumber)
                .setBudgetKbps(budgetKbps)
                .putAllLinkBudgetKbps(linkBudgets);
    }

    /** A cut for 10 s. */
    Story plans(long kbps, int startS) {
        return plans("", kbps, startS);
    }

    Story plans(String link, long kbps, int startS) {
        Declaration.Builder cut = Declaration.newBuilder()
                .setSource("works")
                .setKbps(kbps)
                .setWithdrawn(true)
                .setLastsMs(10_000)
                .setStart(PlannedStart.getDefaultInstance());
        run(RunEvent.newBuilder()
                .setDeclarationSent(DeclarationSent.newBuilder()
                        .setLink(link)
                        .setDeclaration(cut)
                        .setStartsUs(startS * 1_000_000L)));
        return run(RunEvent.newBuilder()
                .setDeclarationAnswered(DeclarationAnswered.newBuilder()
                        .setSource("works")
                        .setOutcome(DeclarationAnswered.Outcome.PENDING)));
    }

    Story declares(long sequence, long kbps, DeclarationAnswered.Outcome outcome) {
        return declares("", sequence, kbps, outcome);
    }

    Story declares(String link, long sequence, long kbps, DeclarationAnswered.Outcome outcome) {
        run(RunEvent.newBuilder()
                .setDeclarationSent(DeclarationSent.newBuilder()
                        .setLink(link)
                        .setDeclaration(Declaration.newBuilder()
                                .setSource("noc" + link)
                                .setSequence(sequence)
                                .setKbps(kbps))));
        return run(RunEvent.newBuilder()
                .setDeclarationAnswered(DeclarationAnswered.newBuilder()
                        .setSource("noc" + link)
                        .setSequence(sequence)
                        .setOutcome(outcome)));
    }

    /** A fault of the controllers hits all three. */
    Story fault(Fault.Kind kind, Fault.Target target, String detail, double forS) {
        return fault(
                Fault.newBuilder()
                        .addAllNodes(target == Fault.Target.CONTROLLER ? List.of("c0", "c1", "c2") : List.of())
                        .setKind(kind)
                        .setTarget(target)
                        .setDetail(detail),
                forS);
    }

    /** An agent is paused beside a ready standby. */
    Story coveredPause(String node, double forS) {
        return fault(
                Fault.newBuilder()
                        .addNodes(node)
                        .setKind(Fault.Kind.PAUSE)
                        .setTarget(Fault.Target.AGENT)
                        .setCovered(true),
                forS);
    }

    private Story fault(Fault.Builder fault, double forS) {
        int id = run.size();
        run(RunEvent.newBuilder().setFault(fault.setId(id).addSites(0)));
        run.add(RunEvent.newBuilder()
                .setAtUs(nowUs + Math.round(forS * 1e6))
                .setFaultUndone(FaultUndone.newBuilder().setId(id))
                .build());
        return this;
    }

    Story site(SiteEvent.Builder event) {
        site.add(event.setAtUs(nowUs).build());
        return this;
    }

    Story run(RunEvent.Builder event) {
        run.add(event.setAtUs(nowUs).build());
        return this;
    }

    /** Lets a second pass, and judges it all. */
    Verdict verdict() {
        return Checker.check(History.open(record()));
    }

    /** Lets a second pass, and writes it all down. */
    HistoryStore record() {
        nowUs += 1_000_000;
        shows(delivery());
        site(SiteEvent.newBuilder()
                .setTally(Tally.newBuilder().setReportsSent(10).addViewerSeconds(10)));
        HistoryStore store = HistoryStore.inMemory();
        try (HistoryWriter<RunEvent> runFile = HistoryWriter.forRun(store);
                HistoryWriter<SiteEvent> part = HistoryWriter.forPart(store, "a")) {
            runFile.write(RunEvent.newBuilder().setHeader(header).build());
            runFile.write(RunEvent.newBuilder()
                    .setWindow(Window.newBuilder().setEndUs(nowUs - settlingS * 1_000_000L))
                    .build());
            run.stream().sorted(Comparator.comparingLong(RunEvent::getAtUs)).forEach(runFile::write);
            site.forEach(part::write);
        }
        return store;
    }

    /** The promise of each violation. */
    List<String> broken() {
        return verdict().violations().stream()
                .map(violation -> violation.promise().key())
                .toList();
    }

    /** Each violation in a line. */
    List<String> findings() {
        return verdict().violations().stream().map(Verdict::headline).toList();
    }

    private static NetworkConfig network() {
        NetworkConfig.Builder network = NetworkConfig.newBuilder()
                .addSites(SiteConfig.newBuilder().setUplinkKbps(10_000).setTvShare(1))
                .addDevices(DeviceConfig.newBuilder().setName("tv"))
                .setPolicy(Policy.newBuilder().setMaxGroups(4));
        for (int channel = 1; channel <= 4; channel++) {
            network.addChannels(ChannelConfig.newBuilder()
                    .setNumber(channel)
                    .addTiers(TierConfig.newBuilder().setKbps(400).putScores("tv", 2))
                    .addTiers(TierConfig.newBuilder().setKbps(1_500).putScores("tv", 3))
                    .addTiers(TierConfig.newBuilder().setKbps(4_500).putScores("tv", 4.5)));
        }
        return network.build();
    }
}
