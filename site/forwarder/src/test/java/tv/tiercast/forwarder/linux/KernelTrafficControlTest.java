package tv.tiercast.forwarder.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.forwarder.linux.TrafficControl.NO_RATE;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import tv.tiercast.forwarder.linux.KernelTrafficControl.Entry;
import tv.tiercast.forwarder.linux.TrafficControl.Filter;

/** The tests' kernel lacks these shapers and actions. It would list them in the layout in which tc asks for them. */
class KernelTrafficControlTest {
    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/tc-messages.csv")
    void readsWhatTcWrites(String command, String meaning, String message) {
        Entry entry = Entry.of(ByteBuffer.wrap(HexFormat.of().parseHex(message)).order(ByteOrder.LITTLE_ENDIAN));

        assertThat(
                        command.startsWith("qdisc")
                                ? describe(KernelTrafficControl.qdisc(entry).kbps())
                                : describe(KernelTrafficControl.filter(entry)))
                .isEqualTo(meaning);
    }

    private static String describe(long kbps) {
        return kbps == NO_RATE ? "no rate" : Long.toString(kbps);
    }

    private static String describe(Filter filter) {
        return (filter.takesAll() ? "" : "perhaps ")
                + (filter.policeKbps() == NO_RATE ? "" : filter.policeKbps() + " ")
                + filter.fate();
    }
}
