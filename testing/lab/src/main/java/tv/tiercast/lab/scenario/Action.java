package tv.tiercast.lab.scenario;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.runtime.SiteSet;

/** What an {@link Event} does. A new kind is a record here and a case in {@link EventReader}. */
public sealed interface Action {
    /** For a channel number: drawn by popularity, or, for those who depart, whichever a viewer is on. */
    int ANY_CHANNEL = 0;

    sealed interface OnSites extends Action {
        SiteSet sites();

        /** The same action at other sites. */
        OnSites at(SiteSet others);
    }

    sealed interface OnNode extends Action {
        NodeName node();

        /** The same fault of another node. */
        OnNode on(NodeName other);
    }

    /** A link, or without a name the uplink, becomes {@code amount} Mbit/s, or that share of its need at each site. */
    record Budget(SiteSet sites, double amount, Unit unit, By by, String link) implements OnSites {
        public enum Unit {
            MBPS,
            SHARE_OF_NEED
        }

        public enum By {
            OPERATOR,
            LINK,
            /** The operator announces it when the run begins. */
            PLAN,
            /** Only the loss of packets shows it. */
            NOBODY
        }

        @Override
        public Budget at(SiteSet others) {
            return new Budget(others, amount, unit, by, link);
        }
    }

    /** Bandwidth is multiplied by {@code scale} and loss is added, for those devices or, if there are none, for all. */
    record LastMile(SiteSet sites, List<String> devices, double scale, double lossPercent) implements OnSites {
        public LastMile {
            devices = List.copyOf(devices);
        }

        @Override
        public LastMile at(SiteSet others) {
            return new LastMile(others, devices, scale, lossPercent);
        }
    }

    /** Packets of one channel, or of all, are lost before they reach the sites, and no reading says so. */
    record UpstreamLoss(SiteSet sites, int channel, double lossPercent) implements OnSites {
        @Override
        public UpstreamLoss at(SiteSet others) {
            return new UpstreamLoss(others, channel, lossPercent);
        }
    }

    /** With {@link #ANY_CHANNEL}, it stops every tier of that rate. */
    record StopTier(SiteSet sites, int channel, int kbps) implements OnSites {
        @Override
        public StopTier at(SiteSet others) {
            return new StopTier(others, channel, kbps);
        }
    }

    /** The streams of that rate bring {@code toKbps}, and are charged for it. */
    record OverrunTier(SiteSet sites, int channel, int kbps, int toKbps) implements OnSites {
        @Override
        public OverrunTier at(SiteSet others) {
            return new OverrunTier(others, channel, kbps, toKbps);
        }
    }

    record Tune(SiteSet sites, double share, int channel, double overS) implements OnSites {
        @Override
        public Tune at(SiteSet others) {
            return new Tune(others, share, channel, overS);
        }
    }

    /**
     * The audience grows or shrinks by a share. A priority or a channel is the newcomers', or narrows who may leave.
     * With no priority, newcomers have the scenario's mix.
     */
    record Flow(
            SiteSet sites,
            Way way,
            double share,
            double overS,
            @Nullable Priority priority,
            int channel) implements OnSites {
        public enum Way {
            ARRIVE,
            DEPART
        }

        @Override
        public Flow at(SiteSet others) {
            return new Flow(others, way, share, overS, priority, channel);
        }
    }

    /** For those devices or, if there are none, for all. */
    record DelayReports(SiteSet sites, List<String> devices, double byS) implements OnSites {
        public DelayReports {
            devices = List.copyOf(devices);
        }

        @Override
        public DelayReports at(SiteSet others) {
            return new DelayReports(others, devices, byS);
        }
    }

    /** That share of the viewers' devices sleeps, and their clocks stand still. */
    record Sleep(SiteSet sites, double share) implements OnSites {
        @Override
        public Sleep at(SiteSet others) {
            return new Sleep(others, share);
        }
    }

    /** That share of the viewers gets a new ticket, and asks with it for the channel that it is on. */
    record Renew(SiteSet sites, double share) implements OnSites {
        @Override
        public Renew at(SiteSet others) {
            return new Renew(others, share);
        }
    }

    record CutOff(SiteSet sites) implements OnSites {
        @Override
        public CutOff at(SiteSet others) {
            return new CutOff(others);
        }
    }

    /** With {@code silent}, its connections stay open until it restarts, as when its machine is lost. */
    record Kill(NodeName node, Disk disk, boolean silent) implements OnNode {
        public enum Disk {
            KEPT,
            EMPTY,
            OLD
        }

        @Override
        public Kill on(NodeName other) {
            return new Kill(other, disk, silent);
        }
    }

    /** With {@code clockStops}, it is the machine that sleeps. */
    record Pause(NodeName node, boolean clockStops) implements OnNode {
        @Override
        public Pause on(NodeName other) {
            return new Pause(other, clockStops);
        }
    }

    /** With {@code oneWay}, only what the node sends is dropped; with {@code deaf}, only what it is sent. */
    record Isolate(NodeName node, From from, boolean oneWay, boolean deaf) implements OnNode {
        public enum From {
            ALL,
            CONTROLLERS,
            SITES
        }

        @Override
        public Isolate on(NodeName other) {
            return new Isolate(other, from, oneWay, deaf);
        }
    }

    record Degrade(
            NodeName node,
            double delayMs,
            double jitterMs,
            double fsyncMs,
            double clockOffsetS,
            double clockRatePpm,
            boolean diskFull,
            double cpuShare)
            implements OnNode {
        @Override
        public Degrade on(NodeName other) {
            return new Degrade(other, delayMs, jitterMs, fsyncMs, clockOffsetS, clockRatePpm, diskFull, cpuShare);
        }
    }
}
