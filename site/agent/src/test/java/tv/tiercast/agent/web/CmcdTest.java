package tv.tiercast.agent.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.agent.viewer.TierInUse;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.protocol.viewer.Report;

class CmcdTest {
    private static final long NOW_MS = 1_799_147_359_500L;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mtp=25400",
                "bl=21300,br=3200,bs,mtp=25400,ot=v,su",
                " mtp=25400 , ot=av,",
                "mtp=25400,cid=\"a,mtp=1,\\\"ot=a\",com.example-key=7",
                "mtp=25400|ot=v||sid=\"6e2f\"",
                "mtp=(600;a 25400;v),v=2",
                "bl=(21300),br=(4500),bs,d=2000,mtp=(25400),nor=(\"s,2.m4s\";r=\"0-99\" \"b\"),ot=av,sta=p,v=2"
            })
    void readsTheThroughput(String headers) {
        assertThat(((Throughput) read(headers)).kbps()).isEqualTo(25_400);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mtp=300,ot=a",
                "mtp=300|ot=a",
                "mtp=300,ot=tt",
                "mtp=300,ot=m",
                "mtp=(300),sta=a",
                "mtp=(500),sta=s",
                "mtp=(500),sta=d",
                "mtp=500,ot=v,su",
                "bl=(0;v 0;a),e=rr,ot=v,sta=r,su"
            })
    void aSmallObjectOrAPlayerThatIsIdleOrStartingMeasuresNothing(String headers) {
        assertThat(read(headers))
                .isInstanceOfSatisfying(
                        Cmcd.Unmeasured.class, none -> assertThat(none.why()).doesNotContain("mtp"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "br=3200",
                "mtp=0",
                "MTP=300",
                "e=t,sta=p",
                "mtp",
                "mtp=-5",
                "mtp=1.5",
                "mtp=99999999999",
                "mtp=\"300\"",
                "mtp=(600;a),v=2"
            })
    void aPlayerWithoutAThroughputIsToldSo(String headers) {
        assertThat(read(headers)).asString().contains("no 'mtp'");
    }

    @Test
    void anEventIsAsOldAsItsDateSays() {
        String event = "e=rr,mtp=(900),sta=p,ts=" + (NOW_MS - 6_000);
        assertThat(Cmcd.read(List.of(), event, NOW_MS)).asString().contains("6000 ms ago");
        assertThat(Cmcd.read(List.of(), event, NOW_MS - 60_000)).asString().contains("ahead");
        assertThat(Cmcd.read(List.of(), event + ",ttlb=5800", NOW_MS))
                .isEqualTo(new Throughput(900, -1, -1, false, 200));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sid=\"open,mtp=5", "=5"})
    void refusesWhatIsNotCmcd(String headers) {
        assertThatThrownBy(() -> read(headers)).isInstanceOf(Rejection.class).hasMessageContaining("CMCD");
    }

    @Test
    void takesTheNewestThroughputOfABatchOfEventsWithItsAge() {
        String batch = """
                e=ps,mtp=(900),sta=s,ts=1799147350000,v=2
                e=t,bl=(800;v 9000;a),bs=?0,mtp=(25400),sta=p,ts=1799147357000,v=2\r
                cen="x",e=ce,ts=1799147359500,v=2
                """;

        assertThat(Cmcd.read(List.of(), batch, NOW_MS)).isEqualTo(new Throughput(25_400, -1, 800, false, 2_500));
    }

    /** The viewer is on a tier of 4,500 kbit/s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mtp=4400            | true
            mtp=4400,bl=21300   | true
            mtp=4600,bl=2000    | true
            mtp=300,bl=2000     | true
            mtp=4400,bs         | false
            mtp=(4400),sta=r    | false
            mtp=4400,bl=100     | false
            mtp=1000            | false
            mtp=1000,bl=21300   | false
            mtp=9000,bl=2000    | false
            mtp=3800,br=2500    | false
            mtp=2400,br=2500    | true
            mtp=7700,br=7800    | true
            mtp=500,br=460      | true
            mtp=600,br=460      | false
            mtp=100,br=140      | true
            """)
    void aThroughputThatPacingExplainsIsNotTheLinksLimit(String header, boolean paced) {
        Report report = ((Throughput) read(header)).reportOn(topTier(0));

        assertThat(report.hasReceivedKbps()).isEqualTo(paced);
        assertThat(report.hasBandwidthKbps()).isNotEqualTo(paced);
    }

    @Test
    void aPlayerThatKeepsToALowerTiersTrackHasFailedItsOwn() {
        Throughput low = (Throughput) read("mtp=1700,br=1850,bl=3000");

        assertThat(low.reportOn(topTier(8_000)).hasBandwidthKbps()).isFalse();
        assertThat(low.reportOn(topTier(9_000)).getBandwidthKbps()).isEqualTo(2_000);
        assertThat(((Throughput) read("mtp=4100,br=4200"))
                        .reportOn(topTier(60_000))
                        .hasBandwidthKbps())
                .isFalse();
    }

    /** The tiers of 6,061 and 6,270 kbit/s have tracks of 5,800 in HEVC and 6,000 in H.264. */
    @Test
    void aTrackIsNotTakenForThatOfACloseTierBelowItsOwn() {
        Throughput own = (Throughput) read("mtp=6000,br=6000,bl=3000");

        assertThat(own.reportOn(onTier(6_270, List.of(4_703, 6_061), 60_000)).hasBandwidthKbps())
                .isFalse();
        assertThat(own.reportOn(onTier(8_151, List.of(4_703, 6_061, 6_270), 60_000))
                        .getBandwidthKbps())
                .isEqualTo(6_270);
    }

    @ParameterizedTest
    @CsvSource({"2000, 1254, 2000, 2090", "6000, 4837, 6195, 6404"})
    void norForThatOfALowerTierWithAboutItsRate(int track, int low, int middle, int own) {
        Throughput call = (Throughput) read("mtp=" + track + ",br=" + track + ",bl=3000");

        assertThat(call.reportOn(onTier(own, List.of(low, middle), 60_000)).hasBandwidthKbps())
                .isFalse();
    }

    /** The tracks have 384, 512, 768 and 1,024 kbit/s, and each tier also counts 256 of sound. */
    @ParameterizedTest
    @CsvSource({"1024, 1338, 1071", "768, 1071, 803"})
    void aTiersOwnTrackMayHaveTheRateOfTheNextTrackWithItsSound(int track, int own, int next) {
        Throughput call = (Throughput) read("mtp=" + track + ",br=" + track + ",bl=3000");

        assertThat(call.reportOn(onTier(own, List.of(669, next), 60_000)).hasBandwidthKbps())
                .isFalse();
    }

    /** Each tier has a rate without sound and one with it. A call with 2,128 may be of either tier. */
    @ParameterizedTest
    @CsvSource({"2000, 2224", "1999, 2224", "2128, 0", "2256, 0", "2100, 0", "900, 2224"})
    void aTrackWithSeparateSoundIsToldFromACloseTierAbove(int track, int loweredToKbps) {
        Throughput call = (Throughput) read("mtp=" + track + ",br=" + track + ",bl=3000");
        List<TierConfig> ladder = List.of(tier(2_224, 2_000, 2_128), tier(2_358, 2_128, 2_256));

        assertThat(call.reportOn(new TierInUse(2_358, ladder, 60_000)).getBandwidthKbps())
                .isEqualTo(loweredToKbps);
    }

    @Test
    void butNotIfOnlyTheLowerTierNamesItsTrack() {
        Throughput call = (Throughput) read("mtp=2000,br=2000,bl=3000");

        assertThat(call.reportOn(new TierInUse(2_433, List.of(tier(2_224, 2_000), tier(2_433)), 60_000))
                        .hasBandwidthKbps())
                .isFalse();
    }

    /** The track of 2,000 kbit/s is the lower tier's, with 128 of sound. With 400, it could be that of the viewer's own. */
    @Test
    void aTrackThatMayBeItsOwnLowersNobodyWhereNoTierNamesItsTrack() {
        Throughput call = (Throughput) read("mtp=2000,br=2000,bl=3000");

        assertThat(call.reportOn(onTier(2_433, List.of(2_224), 60_000)).hasBandwidthKbps())
                .isFalse();
    }

    /** Its link carries nine tenths of its track. Until it starves, each call is also that of a paced stream on a wide link. */
    @ParameterizedTest
    @CsvSource({"4000, 0", "1000, 0", "500, 0", "400, 3870"})
    void aPlayerOnALinkALittleTooNarrowIsLoweredOnceItStarves(int bufferMs, int bandwidthKbps) {
        Throughput call = (Throughput) read("mtp=3870,br=4300,bl=" + bufferMs);

        assertThat(call.reportOn(topTier(60_000)).getBandwidthKbps()).isEqualTo(bandwidthKbps);
    }

    @Test
    void aBufferThatSwingsWithItsSegmentsLowersNobody() {
        for (int segmentMs = 1_000; segmentMs <= 10_000; segmentMs += 1_000) {
            int periodMs = segmentMs;
            for (int everyMs : new int[] {1_000, 1_010, 1_050, periodMs - 50, periodMs + 50, periodMs + 200}) {
                assertThat(play("mtp=3870", everyMs, 600, atMs -> 1_000 + periodMs - atMs % periodMs))
                        .as("segments of %d ms, reported every %d ms", periodMs, everyMs)
                        .containsOnly(0);
            }
        }
    }

    @Test
    void norDoesASeekOrCatchingUp() {
        assertThat(play("mtp=3870", 1_000, 60, atMs -> atMs < 21_000 ? 5_000 : 1_500))
                .containsOnly(0);
        assertThat(play("mtp=3870,pr=1.1", 1_000, 31, atMs -> 4_000 - atMs / 10))
                .containsOnly(0);
    }

    /** Shaka plays a tenth faster after a pause, and need not say so. */
    @Test
    void norDoesCatchingUpWithoutSayingSo() {
        assertThat(play("mtp=3870", 1_000, 45, atMs -> Math.max(2_000, 4_900 - atMs / 10)))
                .containsOnly(0);
    }

    @Test
    void norDoesASeekWhileReportsBeatAgainstTheSegments() {
        assertThat(play("mtp=3870", 1_020, 48, atMs -> (atMs < 22_000 ? 4_900 : 3_000) - atMs % 2_000))
                .containsOnly(0);
    }

    /** The bandwidth that each call of a player on its own track reports; 0 for none. */
    private static List<Integer> play(String keys, int everyMs, int calls, IntUnaryOperator bufferMs) {
        return IntStream.range(0, calls)
                .map(i -> i * everyMs)
                .mapToObj(atMs -> ((Throughput) read(keys + ",br=4300,bl=" + bufferMs.applyAsInt(atMs) / 100 * 100))
                        .reportOn(topTier(60_000 + atMs))
                        .getBandwidthKbps())
                .toList();
    }

    private static TierInUse onTier(int kbps, List<Integer> lowerKbps, long heldMs) {
        return new TierInUse(
                kbps,
                Stream.concat(lowerKbps.stream(), Stream.of(kbps))
                        .map(CmcdTest::tier)
                        .toList(),
                heldMs);
    }

    private static TierConfig tier(int kbps, Integer... tracks) {
        return TierConfig.newBuilder()
                .setKbps(kbps)
                .addAllTrackKbps(List.of(tracks))
                .build();
    }

    private static TierInUse topTier(long heldMs) {
        return onTier(4_500, List.of(800, 2_000, 3_000), heldMs);
    }

    private static Cmcd.Finding read(String headers) {
        return Cmcd.read(List.of(headers.split("\\|", -1)), "", NOW_MS);
    }
}
