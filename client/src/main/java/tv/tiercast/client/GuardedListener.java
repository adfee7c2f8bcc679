package tv.tiercast.client;

import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.protocol.viewer.Answer;
import tv.tiercast.protocol.viewer.Assignment;
import tv.tiercast.protocol.viewer.Identify;

/** Logs what a player's listener throws. On a loop, it would stop the platform and every viewer on it. */
record GuardedListener(ViewerListener player) implements ViewerListener {
    private static final Logger LOG = LoggerFactory.getLogger(Viewer.class);

    @Override
    public void onAssignment(Assignment assignment) {
        try {
            player.onAssignment(assignment);
        } catch (Exception e) {
            LOG.error("The listener failed to take assignment {}", assignment.getNumber(), e);
        }
    }

    @Override
    public void onRequest(long requestKey) {
        try {
            player.onRequest(requestKey);
        } catch (Exception e) {
            LOG.error("The listener failed to take a request's key", e);
        }
    }

    @Override
    public void onRefusal(Answer answer) {
        try {
            player.onRefusal(answer);
        } catch (Exception e) {
            LOG.error("The listener failed to take the refusal {}", answer.getReason(), e);
        }
    }

    @Override
    public void onWelcome(boolean ticketLapsed) {
        try {
            player.onWelcome(ticketLapsed);
        } catch (Exception e) {
            LOG.error("The listener failed to take a welcome", e);
        }
    }

    @Override
    public void onShutOut() {
        try {
            player.onShutOut();
        } catch (Exception e) {
            LOG.error("The listener failed to take the end of its ticket", e);
        }
    }

    @Override
    public Measurement measure() {
        try {
            return Objects.requireNonNull(player.measure(), "the measurement");
        } catch (Exception e) {
            LOG.error("The listener failed to measure", e);
            return Measurement.NOTHING;
        }
    }

    @Override
    public void onHint(Identify.Cause cause) {
        try {
            player.onHint(cause);
        } catch (Exception e) {
            LOG.error("The listener failed to take the hint {}", cause, e);
        }
    }
}
