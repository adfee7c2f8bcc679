package tv.tiercast.cli.operate;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tv.tiercast.protocol.forwarder.Delivery;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.FromForwarder;
import tv.tiercast.protocol.forwarder.GroupCounter;
import tv.tiercast.protocol.forwarder.Holding;
import tv.tiercast.protocol.forwarder.ToForwarder;
import tv.tiercast.protocol.forwarder.Watch;
import tv.tiercast.runtime.Link;
import tv.tiercast.runtime.LinkHandler;

/** Judges every state that the forwarder passes through, for tests in which nobody leaves and all lowest tiers fit. */
final class DeliveryWatch implements LinkHandler {
    private final Map<Integer, Map<Long, Holding>> holdingsBySite = new HashMap<>();
    private final Map<Integer, List<GroupCounter>> groupsBySite = new HashMap<>();
    private final List<String> violations = new ArrayList<>();

    @Override
    public void onOpen(Link link) {
        ToForwarder.Builder calls = ToForwarder.newBuilder();
        LocalCluster.SITES.stream()
                .forEach(site -> calls.addCallsBuilder()
                        .setSite(site)
                        .setWatch(Watch.newBuilder().setGroupCounters(true)));
        link.send(calls.build().toByteArray());
        link.loop().every(200, TimeUnit.MILLISECONDS, () -> link.send(new byte[0]));
    }

    @Override
    public synchronized void onFrame(Link link, byte[] frame) {
        try {
            for (ForwarderEvent event : FromForwarder.parseFrom(frame).getEventsList()) {
                if (event.hasDelivery()) {
                    judge(event.getSite(), event.getDelivery());
                } else if (event.hasCounters()) {
                    groupsBySite.put(event.getSite(), event.getCounters().getGroupsList());
                }
            }
        } catch (InvalidProtocolBufferException e) {
            violations.add(e.toString());
        }
    }

    @Override
    public synchronized void onClose(Link link) {
        violations.add("the watch was cut short");
    }

    synchronized List<String> violations() {
        return List.copyOf(violations);
    }

    synchronized List<GroupCounter> groups(int site) {
        return groupsBySite.getOrDefault(site, List.of());
    }

    /** Each viewer's channel and rate. */
    synchronized Map<Long, List<Integer>> groupsOutsideHandoffs() {
        return holdingsBySite.values().stream()
                .flatMap(site -> site.values().stream())
                .filter(held -> held.getHandoffKbpsCount() == 0)
                .collect(Collectors.toMap(Holding::getViewer, held -> List.of(held.getChannel(), held.getKbps())));
    }

    private void judge(int site, Delivery delivery) {
        Map<Long, Holding> holdings = holdingsBySite.computeIfAbsent(site, key -> new HashMap<>());
        for (Holding held : delivery.getHoldingsList()) {
            Holding before = holdings.put(held.getViewer(), held);
            if (held.getKbps() == 0
                    || held.getHandoffKbpsCount() > 1
                    || (before != null && held.getNumber() < before.getNumber())) {
                violations.add("site " + site + ": " + before + " became " + held);
            }
        }
        Set<List<Integer>> groups = new HashSet<>();
        for (Holding held : holdings.values()) {
            groups.add(List.of(held.getChannel(), held.getKbps()));
            held.getHandoffKbpsList().forEach(kbps -> groups.add(List.of(held.getChannel(), kbps)));
        }
        long loadKbps = groups.stream().mapToLong(group -> group.get(1)).sum();
        if (loadKbps > delivery.getBudgetKbps()) {
            violations.add("site " + site + " carried " + loadKbps + " of " + delivery.getBudgetKbps() + " kbit/s");
        }
    }
}
