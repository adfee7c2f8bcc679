package tv.tiercast.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tv.tiercast.protocol.site.FromSite;
import tv.tiercast.protocol.site.LinkStates;
import tv.tiercast.protocol.site.SiteSummary;
import tv.tiercast.protocol.vitals.NodeVitals;

/** Java reads protobuf's large unsigned numbers as negative. Whatever an agent sends, it harms only its own site. */
class OddNumbersTest {
    private static final long[] ODD = {
        0, 1, -1, -2, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private final TestCluster cluster = new TestCluster();
    private final WritingAgent faulty = WritingAgent.owning(cluster, 0, 10);
    private final TestAgent neighbour = cluster.audience(TestCluster.SHARDS, 1);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theShardGoesOnServingItsOtherSites(long seed) {
        Random random = new Random(seed);
        for (int round = 1; round <= 60; round++) {
            FromSite.Builder message = soundMessage(random);
            spoil(message, random);
            faulty.sendToAll(message);
            cluster.run(20);
            faulty.version =
                    cluster.read(0, 0, site -> TestCluster.rebuilt(site).end().version());
            faulty.deliveredVersion = faulty.version;
        }

        neighbour.request(2, 1);
        cluster.await("the neighbour's join", () -> neighbour.ledger.contains(2));
        assertThat(neighbour.ledger.size()).isEqualTo(2);
    }

    private FromSite.Builder soundMessage(Random random) {
        return switch (random.nextInt(5)) {
            case 0 ->
                faulty.header()
                        .setSummary(SiteSummary.newBuilder()
                                .setEntryVersion(1)
                                .setKnownRevision(1)
                                .setLinkKbps(9000)
                                .setSentBytes(1000)
                                .addMissedCuts(1)
                                .addVitals(NodeVitals.getDefaultInstance()));
            case 1 ->
                faulty.header()
                        .setLinkStates(LinkStates.newBuilder()
                                .setId(1)
                                .addViewer(1 + random.nextInt(10))
                                .addLink(random.nextInt()));
            case 2 -> faulty.append(faulty.opening(10));
            default -> faulty.append(faulty.join(1 + random.nextInt(20), 1));
        };
    }

    /** Changes one field, most often one of a nested message. */
    private static void spoil(Message.Builder message, Random random) {
        List<FieldDescriptor> fields = List.copyOf(message.getAllFields().keySet());
        if (fields.isEmpty()) {
            return;
        }
        FieldDescriptor last = fields.get(fields.size() - 1);
        boolean descend = message instanceof FromSite.Builder && random.nextInt(8) != 0;
        FieldDescriptor field = descend ? last : fields.get(random.nextInt(fields.size()));
        if (!field.isRepeated()) {
            message.setField(field, spoiled(field, message.getField(field), random));
        } else if (random.nextInt(5) == 0) {
            message.addRepeatedField(field, message.getRepeatedField(field, 0));
        } else {
            message.setRepeatedField(field, 0, spoiled(field, message.getRepeatedField(field, 0), random));
        }
    }

    private static Object spoiled(FieldDescriptor field, Object value, Random random) {
        long odd = ODD[random.nextInt(ODD.length)];
        return switch (field.getJavaType()) {
            case INT -> Integer.valueOf((int) odd);
            case LONG -> Long.valueOf(odd);
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) odd);
            case MESSAGE -> {
                Message.Builder nested = ((Message) value).toBuilder();
                spoil(nested, random);
                yield nested.build();
            }
            default -> value;
        };
    }
}
