package tv.tiercast.agent.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tv.tiercast.agent.link.Controllers;
import tv.tiercast.agent.viewer.Audience;
import tv.tiercast.agent.viewer.SilenceWatch;
import tv.tiercast.protocol.Concerns;
import tv.tiercast.protocol.vitals.Concern;
import tv.tiercast.protocol.vitals.LossSpell;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.SiteLogLines;

/** The alarms that a site's owner raises about its standby, its viewers and its way to the controllers. Each is logged when it begins. */
final class SiteConcerns {
    /** Time for a standby to restart. */
    private static final long NO_STANDBY_MS = 10_000;
    /** Time for an operator to start a site's first. */
    private static final long FIRST_STANDBY_MS = 60_000;

    private static final long EXPIRY_SHOWN_MS = 600_000;
    private static final int FEWEST_VIEWERS = 5;
    /** Spells of loss that end this close together are named together. */
    private static final long TOGETHER_MS = 2_000;

    private static final int ONE_IN = 4;

    private final int site;
    private final Audience audience;
    private final Controllers controllers;
    private final SilenceWatch silence;
    private final SiteLogLines log;
    private List<Concern> raised = List.of();
    private List<Concern> stalls = List.of();
    private @Nullable Concern expiry;
    private int mostExpired;
    private long expiryUntilMs;
    private long standbyDueMs;
    private boolean hadSecondAgent;

    SiteConcerns(int site, Audience audience, Controllers controllers, SiteLogLines log) {
        this.controllers = controllers;
        this.site = site;
        this.audience = audience;
        this.silence = audience.silence();
        this.log = log;
    }

    void onGained(boolean knowsOfSecondAgent, long nowMs) {
        hadSecondAgent |= knowsOfSecondAgent;
        standbyDueMs = nowMs + (hadSecondAgent ? NO_STANDBY_MS : FIRST_STANDBY_MS);
    }

    List<Concern> review(boolean hasStandby, List<String> failures, List<String> refusedFiles, long nowMs) {
        List<Concern> concerns = new ArrayList<>(Concerns.ofRefusedFiles(refusedFiles));
        standbyDueMs = hasStandby ? nowMs + NO_STANDBY_MS : standbyDueMs;
        hadSecondAgent |= hasStandby;
        if (nowMs >= standbyDueMs) {
            concerns.add(concern(Concerns.NO_STANDBY, false, "no standby is ready to take over from it").toBuilder()
                    .setAdvice(!hadSecondAgent)
                    .build());
        }
        if (!failures.isEmpty()) {
            concerns.add(
                    concern("site_failed", true, "it had to be started afresh in agent " + Concerns.few(failures)));
        }
        if (isMany(silence.silent(), silence.members())) {
            concerns.add(concern(
                    "viewers_silent",
                    true,
                    silence.silent() + " of " + silence.members() + " viewers have not been heard for "
                            + SilenceWatch.SILENT_AFTER_MS / 1_000 + " s"));
        }
        if (nowMs >= expiryUntilMs) {
            expiry = null;
            mostExpired = 0;
        }
        if (isMany(silence.expired(), silence.members() + silence.expired())) {
            mostExpired = Math.max(mostExpired, silence.expired());
            expiry =
                    concern("mass_expiry", true, "the sessions of " + mostExpired + " silent viewers expired together");
            expiryUntilMs = nowMs + EXPIRY_SHOWN_MS;
        }
        if (expiry != null) {
            concerns.add(expiry);
        }
        List<LossSpell> spells = audience.loss().spells(nowMs);
        if (!spells.isEmpty()) {
            concerns.add(sharedLoss(spells, nowMs));
        }
        int damaged = audience.loss().damage().alarmingViewers();
        if (damaged > 0) {
            concerns.add(concern(
                    Concerns.PICTURES_DAMAGED,
                    true,
                    "the pictures of " + damaged + " of its viewers keep losing packets on their way to it"));
        }
        concerns.addAll(UnservedViewers.of(audience, nowMs));
        Map<Integer, String> lacking = audience.addresses().lacking();
        if (!lacking.isEmpty()) {
            concerns.add(concern(
                    "no_address",
                    true,
                    "it steers real video, and cannot show the tiers that have no address: "
                            + Concerns.few(List.copyOf(lacking.values()))));
        }
        addPathConcerns(concerns);
        logNew(concerns, raised);
        raised = concerns;
        return concerns;
    }

    /** Unlike the rest, these are raised while the site does not run. */
    List<Concern> reviewStalls(List<Concern> present) {
        logNew(present, stalls);
        stalls = present;
        return present;
    }

    private void addPathConcerns(List<Concern> concerns) {
        List<Address> blocked = controllers.blockedToDatagrams();
        if (!blocked.isEmpty()) {
            concerns.add(concern(
                    "datagrams_blocked",
                    false,
                    "UDP does not pass between it and " + Concerns.few(blocked) + ", so it uses TCP alone"));
        }
        if (controllers.haveLostManyDatagrams()) {
            concerns.add(concern(
                    "control_loss",
                    false,
                    "in the last 10 minutes it lost a third or more of the controllers' packets, so its uplink"
                            + " may not serve them ahead of video"));
        }
    }

    private void logNew(List<Concern> concerns, List<Concern> before) {
        for (Concern concern : concerns) {
            if (before.stream().noneMatch(old -> old.getName().equals(concern.getName()))) {
                log.warn(site, concern.getName() + ": " + concern.getDetail());
            }
        }
    }

    private static Concern sharedLoss(List<LossSpell> spells, long nowMs) {
        long lastMs = spells.get(spells.size() - 1).getUntilMs();
        List<Integer> channels = spells.stream()
                .filter(spell -> lastMs - spell.getUntilMs() < TOGETHER_MS)
                .map(LossSpell::getChannel)
                .distinct()
                .sorted()
                .toList();
        boolean isOne = channels.size() == 1 && channels.get(0) != 0;
        long agoS = (nowMs - lastMs) / 1_000;
        String detail = "packets of "
                + (channels.get(0) == 0 ? "all channels" : (isOne ? "channel " : "channels ") + Concerns.few(channels))
                + (agoS == 0 ? " are lost" : " were lost " + agoS + " s ago")
                + ", on their way to it, so "
                + (isOne
                        ? "the fault is in that channel's feed, or on the uplink"
                        : "its uplink carries less than its budget, or the fault is further upstream");
        return concern(Concerns.SHARED_LOSS, false, detail).toBuilder()
                .addAllSpells(spells)
                .build();
    }

    private static boolean isMany(int count, int among) {
        return count >= FEWEST_VIEWERS && count * ONE_IN >= among;
    }

    static Concern concern(String name, boolean critical, String detail) {
        return Concern.newBuilder()
                .setName(name)
                .setCritical(critical)
                .setDetail(detail)
                .build();
    }
}
