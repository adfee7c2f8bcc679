package tv.tiercast.relay.box;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.BoxAddress;
import tv.tiercast.protocol.relay.PlayPosition;
import tv.tiercast.relay.play.ProxyViewer;
import tv.tiercast.relay.play.Showing;
import tv.tiercast.relay.play.Showings;

/** A port of the bridge that leads to one home, which so has streams of its own. */
final class OwnPort implements LineOutlet {
    /** The addresses without a stream whose numbers are kept: enough for a home's screens and its waiting joins. */
    private final IntSupplier keptNumbers;

    private final String port;
    private final LinePorts ports;
    private final Showings showings;
    private final RtpNumbers numbers = new RtpNumbers();
    private final Set<Integer> streamed = new HashSet<>();

    OwnPort(String port, LinePorts ports, Showings showings, IntSupplier keptNumbers) {
        this.port = port;
        this.ports = ports;
        this.showings = showings;
        this.keptNumbers = keptNumbers;
    }

    @Override
    public String port() {
        return port;
    }

    @Override
    public RtpNumbers numbers() {
        return numbers;
    }

    @Override
    public Stream open(BoxAddress address, IntSupplier lineKbps) {
        int group = address.address().group();
        Showing showing = showings.open(address.channel(), ports.open(port, address, lineKbps, numbers.of(group)));
        streamed.add(group);
        return new OwnStream(group, showing);
    }

    @Override
    public void queryAll(int answerWithinMs, int igmpVersion) {
        ports.query(port, 0, answerWithinMs, igmpVersion);
    }

    @Override
    public void query(int group, int answerWithinMs, int igmpVersion) {
        ports.query(port, group, answerWithinMs, igmpVersion);
    }

    @Override
    public void tend(long nowMs) {
        numbers.tend(streamed, keptNumbers.getAsInt());
    }

    private final class OwnStream implements Stream {
        private final int group;
        private final Showing showing;

        OwnStream(int group, Showing showing) {
            this.group = group;
            this.showing = showing;
        }

        @Override
        public @Nullable ProxyViewer viewer() {
            return showing.viewer();
        }

        @Override
        public void setViewer(@Nullable ProxyViewer next) {
            showing.setViewer(next);
        }

        @Override
        public boolean showsSlate() {
            return showing.showsSlate();
        }

        @Override
        public @Nullable PlayPosition position() {
            return showing.position();
        }

        @Override
        public void resume(PlayPosition position) {
            showing.resume(position);
        }

        @Override
        public void close() {
            streamed.remove(group);
            showings.close(showing);
        }
    }
}
