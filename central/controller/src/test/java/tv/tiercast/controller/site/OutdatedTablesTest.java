package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.LastOpener;
import tv.tiercast.protocol.ledger.Owner;
import tv.tiercast.protocol.site.Attach;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.TableTerms;

class OutdatedTablesTest {
    private static final FromSite CLAIM = FromSite.newBuilder()
            .setAttach(Attach.newBuilder().setStandby(true).setViewerAddress("here:1"))
            .setTableTerms(TableTerms.newBuilder().setOpener(7).setVersion(4))
            .build();

    @Test
    void aTableIsBehindALaterOpeningElsewhere() {
        LastOpener elsewhere = LastOpener.newBuilder()
                .setOwner(Owner.newBuilder().setClockId(8).setViewerAddress("elsewhere:1"))
                .setVersion(20)
                .build();

        assertThat(OutdatedTables.isBehind(CLAIM, elsewhere)).isTrue();
    }

    /** Releases up to 0.6.0 wrote a record for each reading, even in the empty log of a restored site. */
    @Test
    void aLogThatNobodyHasOpenedOutdatesNoTable() {
        LastOpener nobody = LastOpener.newBuilder().setVersion(20).build();

        assertThat(OutdatedTables.isBehind(CLAIM, nobody)).isFalse();
    }
}
