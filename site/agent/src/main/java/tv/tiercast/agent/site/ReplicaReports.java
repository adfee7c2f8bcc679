package tv.tiercast.agent.site;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.agent.link.ControllerLink;
import tv.tiercast.agent.link.ShardRoute;
import tv.tiercast.core.fit.Darkness;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LocalRefusal;
import tv.tiercast.protocol.site.SiteHello;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.vitals.NodeVitals;

/** What a site sends to every replica: its agent's hellos, and its owner's summaries. */
final class ReplicaReports {
    /** What one replica has had on its present connection. */
    private static final class Told {
        final long connection;
        long helloMs = Long.MIN_VALUE / 2;
        long helloRefusal;
        boolean owesAnswer;
        boolean inStep;

        Told(long connection) {
            this.connection = connection;
        }
    }

    /** A standby sends no summaries, so its refusals bring its next hello forward. */
    private static final long REFUSALS_EVERY_MS = 2_000;

    private final AgentSite site;
    private final Map<ControllerLink, Told> told = new LinkedHashMap<>(4);
    private int summaries;

    ReplicaReports(AgentSite site) {
        this.site = site;
    }

    FromSite.Builder header(long clockId) {
        return FromSite.newBuilder()
                .setSite(site.id)
                .setClockId(clockId)
                .setNowMs(site.lane.clock().nowMs())
                .setKeysVersion(site.keyring.version());
    }

    FromSite.Builder header() {
        return header(site.ownership.clockId());
    }

    void tellAll(FromSite.Builder message) {
        FromSite built = message.build();
        site.shard().replicas().forEach(replica -> replica.send(built));
    }

    void sayHelloIfDue(long nowMs) {
        for (ControllerLink replica : site.shard().replicas()) {
            Told had = toldTo(replica);
            boolean hasNews = owesRefusals(had) && !site.shard().cutOff(nowMs);
            if (nowMs - had.helloMs >= (hasNews ? REFUSALS_EVERY_MS : site.keysEveryMs()) && replica.hasRoom()) {
                had.helloMs = nowMs;
                had.owesAnswer = true;
                replica.send(
                        site.records.withKept(header()).setHello(hello(had)).build());
            }
        }
    }

    private boolean owesRefusals(Told had) {
        return !site.ownership.owned() && site.audience.localRefusals().newest() > had.helloRefusal;
    }

    private SiteHello.Builder hello(Told had) {
        SiteHello.Builder hello = SiteHello.newBuilder().addAllRevokedTokens(site.keyring.revokedTokens());
        if (owesRefusals(had)) {
            for (LocalRefusal refusal : site.audience.localRefusals().after(had.helloRefusal)) {
                hello.addLocalRefusals(refusal).setRefusalSeries(site.incarnation);
                had.helloRefusal = refusal.getNumber();
            }
        }
        return hello;
    }

    /** A replica has named the owner. Returns whether that answers a hello, and so refuses no claim. */
    boolean takeAnswerToHello(ControllerLink replica) {
        Told had = toldTo(replica);
        boolean owed = had.owesAnswer;
        had.owesAnswer = false;
        return owed;
    }

    /** The replicas know nothing yet of a new epoch's owner. */
    void restart() {
        told.values().forEach(had -> had.inStep = false);
    }

    /** Adds what the site's viewers and nodes have to say, and sends it. A replica that has missed one gets all of that. */
    void send(SiteSummary.Builder summary) {
        summary.setSentBytes(site.vitals.sentBytes())
                .setSentKbps(summary.getForwarderDown() ? 0 : site.vitals.sentKbps())
                .addAllLocalRefusals(site.audience.localRefusals().takeNew())
                .addAllUntold(site.audience.untold());
        if (!site.audience.localRefusals().isEmpty()) {
            summary.setRefusalSeries(site.incarnation);
        }
        if (++summaries % SiteVitals.ONE_IN == 0) {
            addVitals(summary);
        }
        FromSite news = header().setSummary(summary).build();
        for (ControllerLink replica : site.shard().replicas()) {
            Told had = toldTo(replica);
            if (replica.hasRoom()) {
                sendTo(replica, had.inStep ? news : whole(summary));
            }
            had.inStep = replica.hasRoom();
        }
    }

    /** If the leader can be reached only through this replica, it gets the message too. */
    void sendTo(ControllerLink replica, FromSite message) {
        ShardRoute.Route way = site.shard().route();
        boolean relay = way != null && way.relay() && way.link().equals(replica);
        replica.send(relay ? message.toBuilder().setRelay(true).build() : message);
    }

    private SiteSummary.Builder addVitals(SiteSummary.Builder summary) {
        List<NodeVitals> vitals = site.vitals.list();
        return summary.addAllVitals(vitals).setDark(new Darkness(vitals).count(site.delivered()));
    }

    private FromSite whole(SiteSummary.Builder summary) {
        addVitals(summary.clearVitals())
                .clearLocalRefusals()
                .addAllLocalRefusals(site.audience.localRefusals().all());
        return header().setSummary(summary).build();
    }

    private Told toldTo(ControllerLink replica) {
        Told had = told.get(replica);
        if (had == null || had.connection != replica.connection()) {
            told.keySet().retainAll(site.shard().replicas());
            had = new Told(replica.connection());
            told.put(replica, had);
        }
        return had;
    }
}
