package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.operator.Operator;
import tv.tiercast.controller.operator.QueryAnswer;
import tv.tiercast.controller.query.Reply;
import tv.tiercast.controller.query.SiteCopy;

class SiteCopiesTest {
    private static final SiteCopy COPY = SiteCopy.getDefaultInstance();

    @Test
    void aDecisionWaitsForASlowLeaderWhereAPageSettlesForAFollower() {
        SiteCopies copies = new SiteCopies(cluster(true), site -> 0);

        assertThat(copies.soonest(7, false).get().stale()).isTrue();
        assertThat(copies.vouched(7).get()).isEqualTo(COPY);
    }

    @Test
    void noDecisionRestsOnAFollowersCopy() {
        SiteCopies copies = new SiteCopies(cluster(false), site -> 0);

        assertThatThrownBy(copies.vouched(7)::get).hasMessageContaining("site 7 has no leader with a quorum");
    }

    /** Its leader, if it has one, answers only those who wait. */
    private static Operator cluster(boolean hasLeader) {
        return Reflection.newProxy(Operator.class, (proxy, method, arguments) -> {
            boolean vouched = hasLeader && method.getName().equals("queryPatiently");
            return CompletableFuture.completedFuture(
                    new QueryAnswer(Reply.newBuilder().setCopy(COPY).build().toByteString(), 0, !vouched));
        });
    }
}
