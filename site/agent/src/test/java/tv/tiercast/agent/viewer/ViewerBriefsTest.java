package tv.tiercast.agent.viewer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import org.junit.jupiter.api.Test;
import tv.tiercast.core.link.LinkFilter;
import tv.tiercast.protocol.ledger.Reason;
import tv.tiercast.protocol.standby.ViewerBrief;
import tv.tiercast.runtime.Allowance;

class ViewerBriefsTest {
    private final Sessions sessions =
            new Sessions(new AssignmentAnnouncer(() -> {}, new Allowance(1, 0)), new Keyring(0, () -> 0));

    @Test
    @SuppressWarnings("NullAway") // a brief without a contact needs no lane
    void aNewStandbyTakesAHoldDownThoughAnOpeningHasRenumberedTheViewer() {
        LinkFilter owners = sessions.findOrAdd(2).filter();
        owners.moved(2_000, 800, Reason.LOSS, 1_000);
        Session session = sessions.findOrAdd(1);
        session.setNumber(8);

        ViewerBrief.Builder brief = ViewerBrief.newBuilder().setViewer(1).setNumber(7);
        new ViewerBriefs(0, sessions, null)
                .take(brief.addAllHolds(Longs.asList(owners.saveHolds(2_000))).build(), 2_000);

        assertThat(session.filter().saveHolds(2_000)).isNotEmpty().isEqualTo(owners.saveHolds(2_000));
    }
}
