package tv.tiercast.checker.priority;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import tv.tiercast.checker.replay.Branches;
import tv.tiercast.checker.replay.Catalog;
import tv.tiercast.checker.replay.Place;
import tv.tiercast.checker.replay.PlayableTiers;
import tv.tiercast.checker.replay.ReplayedViewer;

/**
 * How room is made in a tree. Lowering a viewer frees its branch and may cost the links above, so the least that each link could
 * cost by itself proves nothing. This makes one whole plan, as the promise words it, and adds up every link: on each link of the
 * way that lacks room, from the viewer's own up, those who are squeezed fall to the next tier that it keeps, or to their lowest.
 */
final class GivingWay {
    private record Seat(int priority, int kbps, PlayableTiers menu, List<Integer> way) {
        Seat at(int otherKbps) {
            return new Seat(priority, otherKbps, menu, way);
        }
    }

    /** @param links those on which it applies, in order */
    private record Plan(Squeeze squeeze, List<Integer> links) {}

    private static final class Channel {
        final Map<Seat, Integer> viewers = new HashMap<>();
        final Map<Plan, long[]> loads = new HashMap<>();
    }

    private static final Plan AS_IT_IS = new Plan(Squeeze.NOBODY, List.of());

    private final Catalog catalog;
    private final int links;
    private final Map<Integer, Channel> channels = new HashMap<>();
    private final Map<Plan, long[]> loads = new HashMap<>();

    GivingWay(Catalog catalog, int links) {
        this.catalog = catalog;
        this.links = links;
    }

    void count(ReplayedViewer viewer, Place place, int viewers) {
        Channel channel = channel(place.channel());
        channel.viewers.merge(
                seat(viewer, place.channel(), place.kbps()), viewers, (a, b) -> a + b == 0 ? null : a + b);
        channel.loads.clear();
        loads.clear();
    }

    /** Whether the viewer, who is counted at {@code present}, could have that tier with every link within its limit. */
    boolean fits(
            ReplayedViewer viewer, Place present, int channel, int kbps, Squeeze squeeze, IntToLongFunction limitKbps) {
        Seat wanted = new Seat(Integer.MIN_VALUE, kbps, PlayableTiers.NOTHING, viewer.way());
        Seat left = seat(viewer, present.channel(), present.kbps());
        List<Integer> lacking = new ArrayList<>();
        long[] planned = loadsWith(AS_IT_IS, present.channel(), left, channel, wanted);
        for (int link : viewer.way()) {
            if (planned[link] > limitKbps.applyAsLong(link)) {
                lacking.add(link);
                planned = loadsWith(new Plan(squeeze, List.copyOf(lacking)), present.channel(), left, channel, wanted);
            }
        }
        long[] now = loadsOf(AS_IT_IS);
        for (int link = 0; link < links; link++) {
            if (planned[link] > Math.max(limitKbps.applyAsLong(link), viewer.isBehind(link) ? 0 : now[link])) {
                return false;
            }
        }
        return true;
    }

    private long[] loadsWith(Plan plan, int from, Seat left, int to, Seat wanted) {
        long[] sum = loadsOf(plan).clone();
        for (int number : from == to ? List.of(to) : List.of(from, to)) {
            Channel channel = channel(number);
            List<Seat> seats = new ArrayList<>(channel.viewers.keySet());
            if (number == from && channel.viewers.getOrDefault(left, 0) == 1) {
                seats.remove(left);
            }
            if (number == to) {
                seats.add(wanted);
            }
            add(sum, loadsOf(plan, number, channel), -1);
            add(sum, loadsOf(plan, number, seats), 1);
        }
        return sum;
    }

    private long[] loadsOf(Plan plan) {
        return loads.computeIfAbsent(plan, unknown -> {
            long[] sum = new long[links];
            sum[Branches.UPLINK] = catalog.reservedKbps();
            channels.forEach((number, channel) -> add(sum, loadsOf(plan, number, channel), 1));
            return sum;
        });
    }

    private long[] loadsOf(Plan plan, int number, Channel channel) {
        return channel.loads.computeIfAbsent(
                plan, unknown -> loadsOf(plan, number, List.copyOf(channel.viewers.keySet())));
    }

    /** A channel with too many groups lacks room on the uplink. */
    private long[] loadsOf(Plan plan, int channel, List<Seat> before) {
        List<Seat> seats = before;
        for (int link : plan.links) {
            seats = squeezed(seats, link, plan.squeeze);
        }
        long[] sum = new long[links];
        Set<List<Integer>> carried = new HashSet<>();
        int groups = 0;
        for (Seat seat : seats) {
            for (int link : seat.way) {
                if (seat.kbps != 0 && carried.add(List.of(link, seat.kbps))) {
                    sum[link] += catalog.costKbps(link, channel, seat.kbps);
                    groups += link == Branches.UPLINK ? 1 : 0;
                }
            }
        }
        sum[Branches.UPLINK] += groups > catalog.maxGroups() ? Occupancy.DEAREST_CHANNEL_KBPS : 0;
        return sum;
    }

    private static List<Seat> squeezed(List<Seat> seats, int link, Squeeze squeeze) {
        Set<Integer> kept = seats.stream()
                .filter(seat -> seat.priority <= squeeze.keepThrough() && seat.way.contains(link))
                .map(Seat::kbps)
                .collect(Collectors.toSet());
        return seats.stream()
                .map(seat -> seat.priority <= squeeze.keepThrough() || !seat.way.contains(link)
                        ? seat
                        : seat.at(seat.priority > squeeze.pictureThrough() ? 0 : nextKbps(seat, kept)))
                .toList();
    }

    private static int nextKbps(Seat seat, Set<Integer> kept) {
        return kept.stream()
                .filter(kbps -> kbps <= seat.kbps && seat.menu.offers(kbps))
                .max(Integer::compare)
                .orElse(Math.min(seat.kbps, seat.menu.lowestKbps()));
    }

    private Seat seat(ReplayedViewer viewer, int channel, int kbps) {
        return new Seat(catalog.priority(viewer, channel), kbps, catalog.menu(channel, viewer.device()), viewer.way());
    }

    private Channel channel(int number) {
        return channels.computeIfAbsent(number, first -> new Channel());
    }

    private static void add(long[] sum, long[] loads, int sign) {
        for (int link = 0; link < sum.length; link++) {
            sum[link] += sign * loads[link];
        }
    }
}
