package tv.tiercast.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.protocol.ports.PortRow;
import tv.tiercast.runtime.BadInputException;

class PackedPortsTest {
    private static final PortRow ROW =
            PortRow.newBuilder().setViewer(1).setPort("p1").build();

    static Stream<ByteString> spoiled() {
        ByteString good = PackedPorts.pack(List.of(ROW));
        Stream<List<PortRow>> tables = Stream.of(
                List.of(ROW, ROW),
                List.of(ROW.toBuilder().setViewer(0).build()),
                List.of(ROW.toBuilder().setPort("p1; flush ruleset").build()),
                List.of(ROW.toBuilder().setIgmpDevice("tv").build()),
                List.of(ROW.toBuilder()
                        .setIgmpDevice("tv")
                        .setPriorityValue(100)
                        .build()),
                List.of(ROW.toBuilder().addLinePackages("=x").build()),
                List.of(ROW.toBuilder()
                        .addAllLinePackages(Collections.nCopies(5_000, "a"))
                        .build()),
                LongStream.rangeClosed(1, PackedPorts.MAX_ROWS + 1)
                        .mapToObj(viewer -> ROW.toBuilder().setViewer(viewer).build())
                        .toList());
        return Stream.concat(
                tables.map(PackedPorts::pack),
                Stream.of(good.substring(0, good.size() - 1), ByteString.copyFromUtf8("viewer,port")));
    }

    @ParameterizedTest
    @MethodSource("spoiled")
    void refusesWhatNoGoodTableGives(ByteString packed) {
        assertThatThrownBy(() -> PackedPorts.unpack(packed)).isInstanceOf(BadInputException.class);
    }
}
