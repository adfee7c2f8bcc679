package tv.tiercast.lab.video;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tv.tiercast.checker.history.Fault;
import tv.tiercast.checker.history.FaultSpan;
import tv.tiercast.checker.history.History;
import tv.tiercast.core.ledger.Priorities;
import tv.tiercast.lab.population.ViewerProfile;
import tv.tiercast.lab.video.ScreenEvents.Kind;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.OperationFailedException;

/** What the screens of a run saw, from their decoded frames, and when each cut's last packet crossed the uplink. */
public final class PictureReport {
    private static final Map<Kind, String> JUDGED = new EnumMap<>(Map.of(
            Kind.PLANNED_MOVE, "A move with time or room to spare",
            Kind.FORCED_MOVE, "A move by a cut",
            Kind.BYSTANDER, "A viewer that a cut did not move",
            Kind.RESTART, "An agent or forwarder killed"));

    /** The last frames of the window may not have reached the recordings. */
    private static final long END_MARGIN_US = 500_000;

    private final Map<Kind, DoubleSummaryStatistics> damageS = new EnumMap<>(Kind.class);
    private final DoubleSummaryStatistics lastPacketMs = new DoubleSummaryStatistics();
    private final List<String> strips = new ArrayList<>();
    private final List<String> boxStrips = new ArrayList<>();
    private double otherS;
    private final long headEndLagUs;

    public PictureReport(VideoNetwork network, History history) throws IOException {
        Clips clips = new Clips(network.population.scenario(), network.folder);
        FrameJudge judge = new FrameJudge(clips);
        long startUs = Long.parseLong(Files.readString(network.folder.resolve(VideoShare.START_FILE)));
        long fromUs = history.window().getStartUs();
        long untilUs = history.window().getEndUs() - END_MARGIN_US;
        if (untilUs + clips.keyFrameUs() >= startUs + judge.frames() * Clips.FRAME_US) {
            throw new OperationFailedException("the run took so long to start that its clips ended too soon");
        }
        HeadEndLag lag = new HeadEndLag(network.headEndLagFile());
        Map<Integer, ScreenEvents> sites = replay(network, history, clips.keyFrameUs());
        Map<Long, byte[]> shown = recorded(network)
                .parallel()
                .collect(Collectors.toMap(Function.identity(), viewer -> judge.judge(network.recordingOf(viewer))));
        LongFunction<ScreenDamage> damageTo = viewer -> new ScreenDamage(
                Objects.requireNonNull(Objects.requireNonNull(sites.get(ViewerProfile.siteOf(viewer)))
                        .byScreen
                        .get(viewer)),
                Objects.requireNonNull(shown.get(viewer)),
                (channel, atUs) -> lag.dueUs(atUs) - startUs + clips.aheadUs(channel),
                clips.keyFrameUs());
        for (long viewer : network.screens()) {
            int site = ViewerProfile.siteOf(viewer);
            ScreenDamage damage = damageTo.apply(viewer);
            history.faults().stream()
                    .filter(span -> isRestart(span, site))
                    .forEach(span -> damage.addRestart(span.fromUs()));
            damage.charge(fromUs, untilUs);
            damage.charges.forEach(charge -> damageOf(charge.kind()).accept(charge.seconds()));
            otherS += damage.otherS;
            ViewerProfile profile = network.population.viewer(site, ViewerProfile.indexOf(viewer));
            addStrip(VideoNetwork.lineOf(viewer), profile, damage.strip(fromUs, untilUs));
        }
        for (ViewerProfile box : network.population.boxes()) {
            // A box is behind by up to a key frame's interval, so its recording ends that much sooner.
            boxStrips.add(damageTo.apply(box.id()).strip(fromUs, untilUs - clips.keyFrameUs()));
            addStrip("box", box, boxStrips.get(boxStrips.size() - 1));
        }
        headEndLagUs = lag.worstUs(fromUs, untilUs);
        sites.forEach((site, events) -> events.cuts.forEach(cut -> timeCut(network, site, cut)));
    }

    public void addTo(ObjectNode summary) {
        ObjectNode damage = summary.putObject("picture_damage_s");
        JUDGED.keySet().forEach(kind -> put(damage, kind.name().toLowerCase(Locale.ROOT), damageOf(kind)));
        summary.put("other_picture_damage_s", round(otherS));
        boxStrips.forEach(summary.putArray("box_tiers")::add);
        put(summary, "last_packet_ms", lastPacketMs);
        summary.put("head_end_lag_ms_max", headEndLagUs / 1_000);
    }

    public String toText() {
        List<String> lines = new ArrayList<>();
        lines.add(
                "What each screen saw, by half seconds: its tier (1 is the lowest), x for damage, . for none yet or parked");
        lines.addAll(strips);
        if (!boxStrips.isEmpty()) {
            lines.add("A box is a plain socket that joined one fixed address by IGMP. The relay did the rest.");
        }
        lines.add(String.format("%n%-40s %5s %8s %8s", "Seconds of damaged picture", "n", "mean", "max"));
        JUDGED.forEach((kind, title) -> lines.add(row("  " + title, damageOf(kind))));
        lines.add(String.format(Locale.ROOT, "%-46s %8.3f", "  At other times, in all", otherS));
        lines.add(row("From a cut to its last packet, in ms", lastPacketMs));
        lines.add(String.format(
                Locale.ROOT, "%-55s %8d", "The head-end ran late by at most, in ms", headEndLagUs / 1_000));
        return String.join("\n", lines) + "\n";
    }

    private void addStrip(String name, ViewerProfile profile, String strip) {
        strips.add(String.format(
                "  %-6s %-7s %-9s %s", name, profile.device(), Priorities.label(profile.priority()), strip));
    }

    private static Stream<Long> recorded(VideoNetwork network) {
        return Stream.concat(
                network.screens().stream(), network.population.boxes().stream().map(ViewerProfile::id));
    }

    private static Map<Integer, ScreenEvents> replay(VideoNetwork network, History history, long keyFrameUs) {
        Map<Integer, ScreenEvents> sites = new HashMap<>();
        for (String part : history.parts()) {
            history.readPart(
                    part,
                    event -> sites.computeIfAbsent(
                                    event.getSite(),
                                    site -> new ScreenEvents(
                                            recorded(network)
                                                    .filter(viewer -> ViewerProfile.siteOf(viewer) == site)
                                                    .toList(),
                                            keyFrameUs))
                            .onEvent(event));
        }
        return sites;
    }

    private static boolean isRestart(FaultSpan span, int site) {
        return (span.is(Fault.Kind.KILL, Fault.Target.AGENT) || span.is(Fault.Kind.KILL, Fault.Target.FORWARDER))
                && span.fault().getSitesList().contains(site);
    }

    private void timeCut(VideoNetwork network, int site, ScreenEvents.FittedCut cut) {
        Map<Integer, Long> lastUs = UplinkProbe.lastPacketsUs(network.folder, site, cut.dueUs());
        long latestUs = cut.dueUs();
        for (ChannelConfig channel : network.population.scenario().network().getChannelsList()) {
            for (TierConfig tier : channel.getTiersList()) {
                if (cut.closed().contains(new ScreenEvents.Tier(channel.getNumber(), tier.getKbps()))) {
                    latestUs = Math.max(latestUs, lastUs.getOrDefault((int) (tier.getAddress() >>> 16), latestUs));
                }
            }
        }
        if (!lastUs.isEmpty()) {
            lastPacketMs.accept((latestUs - cut.dueUs()) / 1e3);
        }
    }

    private DoubleSummaryStatistics damageOf(Kind kind) {
        return damageS.computeIfAbsent(kind, key -> new DoubleSummaryStatistics());
    }

    private static void put(ObjectNode parent, String key, DoubleSummaryStatistics values) {
        parent.putObject(key)
                .put("n", values.getCount())
                .put("mean", round(values.getAverage()))
                .put("max", round(Math.max(0, values.getMax())));
    }

    private static String row(String title, DoubleSummaryStatistics values) {
        return values.getCount() == 0
                ? String.format("%-40s %5d", title, 0)
                : String.format(
                        Locale.ROOT,
                        "%-40s %5d %8.3f %8.3f",
                        title,
                        values.getCount(),
                        values.getAverage(),
                        values.getMax());
    }

    private static double round(double value) {
        return Math.round(value * 1e3) / 1e3;
    }
}
