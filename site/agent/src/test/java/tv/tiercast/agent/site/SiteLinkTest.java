package tv.tiercast.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.forwarder.LinkCapacity;
import tv.tiercast.protocol.ledger.Budget;

/** A standby opens a site with a reading that it remembers from before the forwarder's restart. */
class SiteLinkTest {
    private static final long WITHDRAWN = -1;

    private final Ledger table = new Ledger(0);
    private final SiteLink owner = new SiteLink(() -> table, "");
    private final SiteLink standby = new SiteLink(() -> table, "");
    private Budget logged = Budgets.of(100_000);
    private long stamp;
    private long wallMs;

    @Test
    void aCutThatTheStandbyMissedStands() {
        LinkCapacity remembered = hear(18_000, owner, standby);
        hear(5_000, owner);
        assertThat(openedAfter(remembered).getLinkKbps()).isEqualTo(5_000);
    }

    @Test
    void aWithdrawalThatTheStandbyMissedStands() {
        LinkCapacity remembered = hear(5_000, owner, standby);
        hear(WITHDRAWN, owner);
        assertThat(openedAfter(remembered).hasLinkKbps()).isFalse();
    }

    @Test
    void aReadingThatTheLogMissedStands() {
        hear(18_000, owner);
        assertThat(openedAfter(hear(5_000, standby)).getLinkKbps()).isEqualTo(5_000);
    }

    @Test
    void anotherMonitorsWordDoesNotMakeTheRememberedReadingNew() {
        LinkCapacity remembered = hear(18_000, owner, standby);
        hear(5_000, owner);
        LinkCapacity mixed = remembered.toBuilder()
                .setChangedWallMs(++stamp)
                .addSpoken("far")
                .build();
        assertThat(openedAfter(mixed).getLinkKbps()).isEqualTo(5_000);
    }

    @Test
    void aRunningMonitorOutranksAnyStamp() {
        hear(18_000, owner);
        hear(5_000, owner);
        stamp = 0;
        hear(9_000, standby);
        standby.follow(logged, table.budget(), true);
        assertThat(standby.into(logged, false).getLinkKbps()).isEqualTo(9_000);
    }

    @Test
    void aWithdrawnReadingDoesNotReturnBesideARunningMonitorsLowerOne() {
        LinkCapacity remembered = hear(18_000, owner, standby);
        hear(WITHDRAWN, owner);
        LinkCapacity.Builder both = remembered.toBuilder()
                .setInheritedStamp(remembered.getChangedWallMs())
                .setChangedWallMs(++stamp)
                .setKbps(7_000)
                .setMonitor("far")
                .addSpoken("far");
        both.getAllBuilder().addMonitor("far").addReadingBuilder().setKbps(7_000);
        standby.onCapacity(both.build());
        standby.follow(logged, table.budget(), true);

        assertThat(standby.into(logged, false).getLinkKbps()).isEqualTo(7_000);
        assertThat(standby.into(logged, false).getHigherReadingsList()).isEmpty();
    }

    private LinkCapacity hear(long kbps, SiteLink... agents) {
        LinkCapacity.Builder reading = LinkCapacity.newBuilder().setChangedWallMs(++stamp);
        if (kbps != WITHDRAWN) {
            reading.getAllBuilder()
                    .addMonitor("near")
                    .addReadingBuilder()
                    .setKbps(kbps)
                    .setChangedWallMs(++wallMs);
            reading.setKbps(kbps).setMonitor("near");
        }
        for (SiteLink agent : agents) {
            agent.onCapacity(reading.build());
        }
        logged = owner.into(logged, false);
        return reading.build();
    }

    /** The forwarder has lost its disk, and assumes what it was handed back. */
    private Budget openedAfter(LinkCapacity handedBack) {
        LinkCapacity.Builder assumed = handedBack.toBuilder().setAssumed(true);
        assumed.getReplacesBuilder();
        standby.onCapacity(assumed.build());
        standby.follow(logged, table.budget(), false);
        return standby.into(logged, false);
    }
}
