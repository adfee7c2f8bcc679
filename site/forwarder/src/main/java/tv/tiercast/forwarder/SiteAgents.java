package tv.tiercast.forwarder;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tv.tiercast.core.ledger.FallbackOverlay;
import tv.tiercast.core.ledger.InstallValidator;
import tv.tiercast.forwarder.PulsePatience.Verdict;
import tv.tiercast.protocol.forwarder.ForwarderEvent;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.Open;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.standby.AgentRoster;
import tv.tiercast.protocol.standby.Applied;
import tv.tiercast.protocol.standby.Attendance;
import tv.tiercast.protocol.standby.Briefing;
import tv.tiercast.runtime.Link;

/** Where one site's agents meet. It tells each who is there and what the others install, and decides nothing. */
final class SiteAgents {
    private final int site;
    private final ForwarderOutbox outbox;
    private final Pulses pulses;
    /** With what each has said that it reads. */
    private final Map<Link, Open> followers = new LinkedHashMap<>();

    private final Set<Link> rosterReaders = new LinkedHashSet<>();
    private final Map<Link, Attendance> attending = new LinkedHashMap<>();
    private AgentRoster roster = AgentRoster.getDefaultInstance();

    SiteAgents(int site, ForwarderOutbox outbox, Pulses pulses) {
        this.site = site;
        this.outbox = outbox;
        this.pulses = pulses;
    }

    /** The link gets the roster now, and whenever it changes. */
    void showRoster(Link link) {
        if (rosterReaders.add(link)) {
            outbox.add(link, event().setRoster(roster));
        }
    }

    List<String> viewerAddresses() {
        return attending.values().stream()
                .map(Attendance::getViewerAddress)
                .filter(address -> !address.isEmpty())
                .toList();
    }

    /** Whether some agent is alive, and each that is has handed back all that it knows and can ask no controller. */
    boolean areCutOff() {
        List<Attendance> alive = roster.getEntriesList().stream()
                .filter(entry -> !entry.getSilent())
                .map(AgentRoster.Entry::getAttendance)
                .toList();
        return !alive.isEmpty()
                && alive.stream()
                        .allMatch(agent -> agent.getHandedBack() && (!agent.getInTouch() || agent.getUnheard()));
    }

    /** The link gets the other agents' installs and briefings too. */
    void follow(Link agent, Open open) {
        followers.put(agent, open);
        showRoster(agent);
    }

    void attend(Link agent, Attendance attendance) {
        // A lane that has dialled again may have left a link behind that has not closed at this end yet.
        attending
                .entrySet()
                .removeIf(old -> !old.getKey().equals(agent)
                        && old.getValue().getLaneId() == attendance.getLaneId()
                        && old.getKey().peer().name().equals(agent.peer().name()));
        Attendance before = attending.get(agent);
        if (before != null && before.getEpoch() != 0 && attendance.getEpoch() == 0) {
            attending.remove(agent); // a former owner goes to the end of the line
        }
        attending.put(agent, attendance);
        publish();
    }

    void onPulseChange(long laneId) {
        if (attending.values().stream().anyMatch(agent -> agent.getLaneId() == laneId)) {
            publish();
        }
    }

    void forget(Link closed) {
        followers.remove(closed);
        rosterReaders.remove(closed);
        if (attending.remove(closed) != null) {
            publish();
        }
    }

    /** The install is saved, and has brought the table to this version. */
    void onSaved(
            Link from,
            Install install,
            InstallValidator.Accepted accepted,
            long version,
            boolean durable,
            boolean raises) {
        FallbackOverlay standing = accepted.fallback();
        if (followers.size() > (followers.containsKey(from) ? 1 : 0)) {
            Applied.Builder applied = Applied.newBuilder().setVersion(version).setDurable(durable);
            if (!install.hasSnapshot()) {
                boolean asSent =
                        accepted.cut() == null || followers.values().stream().allMatch(Open::getReadsCohortRecords);
                applied.addAllRecords(asSent ? install.getRecordsList() : accepted.inRows());
            }
            if (install.hasFallback() && standing != null) {
                applied.setFallback(
                        standing.messageFor(followers.values().stream().allMatch(Open::getReadsCohorts)));
            }
            if (install.hasNote()) {
                applied.setNote(install.getNote());
            }
            // Should the owner and this disk be lost, only a standby can show that these were delivered.
            boolean urgent = raises
                    || install.hasFallback()
                    || install.hasSnapshot()
                    || install.getRecordsList().stream().anyMatch(SiteRecord::hasBudget);
            tellOthers(from, event().setApplied(applied), urgent);
        }
    }

    void putOthersAhead(Link from) {
        for (Link follower : followers.keySet()) {
            if (!follower.equals(from)) {
                outbox.putAhead(follower);
            }
        }
    }

    /** The owner has been sent a reading that calls for a cut. Its pulse has a thread of its own, which can hurry a busy lane. */
    void warnOwner() {
        attending.forEach((agent, attendance) -> {
            Link pulse = attendance.getEpoch() == 0 ? null : pulses.linkOf(agent, attendance.getLaneId());
            if (pulse != null) {
                outbox.add(pulse, event());
            }
        });
    }

    void brief(Link from, Briefing briefing) {
        tellOthers(from, event().setBriefing(briefing), briefing.getLostHoldsCount() > 0);
    }

    /** Unless it is urgent, they have no use for it until the roster changes, which sends it first. */
    private void tellOthers(Link from, ForwarderEvent.Builder event, boolean urgent) {
        for (Link follower : followers.keySet()) {
            if (follower.equals(from)) {
                continue;
            }
            if (urgent) {
                outbox.add(follower, event);
            } else {
                outbox.addUnhurried(follower, event);
            }
        }
    }

    private void publish() {
        AgentRoster.Builder next = AgentRoster.newBuilder();
        attending.forEach((link, attendance) -> {
            Verdict verdict = pulses.verdictOn(link, attendance.getLaneId());
            next.addEntriesBuilder()
                    .setAttendance(attendance)
                    .setName(link.peer().name())
                    .setSilent(verdict == Verdict.SILENT)
                    .setLate(verdict == Verdict.LATE);
        });
        AgentRoster before = roster;
        roster = next.build();
        if (!roster.equals(before)) {
            rosterReaders.forEach(link -> outbox.add(link, event().setRoster(roster)));
        }
    }

    private ForwarderEvent.Builder event() {
        return ForwarderEvent.newBuilder().setSite(site);
    }
}
