package tv.tiercast.config.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.core.lineup.Ladder;
import tv.tiercast.core.lineup.Lineup;
import tv.tiercast.protocol.GroupAddress;
import tv.tiercast.protocol.config.TierConfig;
import tv.tiercast.runtime.BadInputException;

/** The example network's manifests hold the trick-play, thumbnail and audio tracks; these are the odd cases. */
class ManifestLadderTest extends NetworkFolder {
    private static final String STREAM =
            "#EXT-X-STREAM-INF:RESOLUTION=640x360,FRAME-RATE=25,CODECS=\"avc1.4d401e,mp4a.40.2\"";
    private static final String VIDEO =
            "<AdaptationSet mimeType='video/mp4' codecs='avc1.4d401e' frameRate='30000/1001' height='360'>";

    @Test
    void aTierKeepsTheRatesByWhichPlayersNameItsTrack() {
        String sound =
                "<AdaptationSet mimeType='audio/mp4' codecs='mp4a.40.2'><Representation id='s' bandwidth='128000'/></AdaptationSet>";

        assertThat(hls(STREAM + ",BANDWIDTH=2128000,AVERAGE-BANDWIDTH=1900400\na.m3u8")
                        .get(2_128)
                        .getTrackKbpsList())
                .containsExactly(1_900, 2_128);
        assertThat(dash(sound + VIDEO + "<Representation id='v' bandwidth='2000000'/></AdaptationSet>")
                        .get(2_128)
                        .getTrackKbpsList())
                .containsExactly(2_000, 2_128);
    }

    @Test
    void theyCanBeWrittenInATierAndOutlastAnExport() {
        String tier = "tiers: [{kbps: 2224, height: 720, fps: 25, codec: h264, track_kbps: %s}]";

        assertThat(read(channel(tier.formatted("2000")))
                        .getChannels(0)
                        .getTiers(0)
                        .getTrackKbpsList())
                .containsExactly(2_000);
        assertThat(read(NetworkExport.toYaml(read(channel(tier.formatted("2000 / 2128")))))
                        .getChannels(0)
                        .getTiers(0)
                        .getTrackKbpsList())
                .containsExactly(2_000, 2_128);
        assertThatThrownBy(() -> read(channel(tier.formatted("2M")))).hasMessageContaining("such as 2000 or 2000/2128");
    }

    @Test
    void aStreamWithoutBandwidthIsAnErrorAtItsLineAndNeverAFreeTier() {
        refusedHls(
                STREAM + ",BANDWIDTH=500000\na.m3u8\n" + STREAM + "\nb.m3u8",
                "manifest:4: this stream has no BANDWIDTH");
        refusedHls(STREAM + ",AVERAGE-BANDWIDTH=500000\na.m3u8", "manifest:2: this stream has no BANDWIDTH");
        refusedHls(STREAM + ",BANDWIDTH=0\na.m3u8", "manifest:2: a track's bandwidth must be above 0");
        refusedHls(STREAM + ",BANDWIDTH=lots\na.m3u8", "manifest:2: this stream cannot be read");
        assertThatThrownBy(() -> dash(VIDEO + "\n<Representation id='a'/></AdaptationSet>"))
                .hasMessageContaining("manifest:3: this representation has no bandwidth");
    }

    @Test
    void otherFaultsOfAPlaylistNameTheirLine() {
        refusedHls("#EXTINF:2,\nsegment.ts", "manifest:2: this is a media playlist");
        refusedHls(STREAM + ",BANDWIDTH=500000", "manifest:2: no playlist address follows");
        refusedHls("#EXT-X-STREAM-INF:BANDWIDTH=500000\na.m3u8", "manifest:2: this video track needs a resolution");
        refusedHls(
                STREAM.replace("FRAME-RATE=25,", "") + ",BANDWIDTH=500000\na.m3u8",
                "manifest:2: this video track has no usable frame rate");
        refusedHls("#EXT-X-STREAM-INF:BANDWIDTH=96000,CODECS=\"jpeg\"\na.m3u8", "no track to make a tier of");
    }

    @Test
    void oneVideoWithSeveralAudioGroupsOrOriginsIsOneTierAtItsDearest() {
        assertThat(hls(STREAM + ",BANDWIDTH=500000\na.m3u8\r\n" + STREAM + ",BANDWIDTH=700001\r\n\r\na.m3u8\n" + STREAM
                        + ",BANDWIDTH=700001\nbackup/a.m3u8"))
                .containsOnlyKeys(701);
    }

    @Test
    void aDashTierIncludesTheDearestAudioAndInheritsFromItsSet() {
        Map<Integer, TierConfig> tiers =
                dash(VIDEO + "<Representation id='v' bandwidth='500000' novel='x'/></AdaptationSet>"
                        + "<AdaptationSet contentType='audio'><Representation id='a' bandwidth='64000'/>"
                        + "<Representation id='b' bandwidth='192000'/></AdaptationSet>");
        assertThat(tiers).containsOnlyKeys(692);
        assertThat(tiers.get(692).getFps()).isBetween(29.96, 29.98);
        assertThat(tiers.get(692).getHeight()).isEqualTo(360);
    }

    @Test
    void whatMakesNoTierCannotSpoilADashManifest() {
        String unused = " id='video' segmentAlignment='1' bitstreamSwitching='0' maxFrameRate='29.97'>";
        assertThat(dash(VIDEO.replace(">", unused) + "<SegmentTemplate timeShiftBufferDepth='P1Y' indexRangeExact='1'/>"
                        + "<Representation id='v' bandwidth='500000' codingDependency='1'/></AdaptationSet>"))
                .containsOnlyKeys(500);
    }

    @Test
    void brokenXmlAndDoctypesAreRefused() {
        assertThatThrownBy(() -> dash("<AdaptationSet>"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("manifest:2: not XML");
        assertThatThrownBy(() -> tiers("dash", "<!DOCTYPE MPD [<!ENTITY x 'y'>]><MPD>&x;</MPD>"))
                .hasMessageContaining("manifest:1: a manifest may not have a DOCTYPE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            signer             | [1726, 6496] | 'signer' (428 kbit/s, h264, 360 lines), as its role is sign; 'camera2'
            trick-supplemental | [1726, 6496] |
            dolby              | [3180, 9540] | it needs one with 'hdr: [dolby-vision]'
            inverted           | [1696, 2544] | 240p25 at 2544 kbit/s costs more than 720p25 at 1696 kbit/s
            decimal-fps        | [5436]       |
            max-fps            | [5436]       |
            same-rate          | [3316, 3317] | viewers on phone, tablet, tv keep to h264, so they never get 1080p25
            """)
    void theMainPicturesTracksAreChargedWithTheirPacketHeaders(String name, String rates, String warning) {
        assertThat(rates(input(name))).hasToString(rates);
        if (warning == null) {
            assertThat(warnings).isEmpty();
        } else {
            assertThat(warnings).singleElement().asString().contains(warning);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            advert-first.mpd | the periods differ: 'p0' has [1028] kbit/s, 'p1' has [1628, 6128] | period: p1 | [1726, 6496]
            av1.m3u8         | needs a measured score   | tracks: h264                                     | [1590, 5300]
            av1.m3u8         | needs a measured score   | scores: {2500: {phone: 4.5, tablet: 4.4, tv: 4.2}} | [1590, 2650, 5300]
            no-codecs.m3u8   | give its channel 'codec' | fps: 25, codec: H.264                            | [848, 3180]
            eighteen.m3u8    | Choose some with 'tracks' | tracks: [300, v1.m3u8, v17.m3u8]                | [318, 636, 2915]
            """)
    void whatAManifestLeavesOpenTheChannelCanSettle(String manifest, String refusal, String keys, String rates) {
        assertThatThrownBy(() -> input(manifest.replaceFirst("\\..*", ""))).hasMessageContaining(refusal);
        assertThat(rates(read(from(manifest, keys)))).hasToString(rates);
    }

    @Test
    void aTrackIsNamedByItsRateInTheManifestOrByItsId() {
        assertThat(read(from("signer.mpd", "tracks: signer, addresses: {428: '239.9.9.9:5004'}"))
                        .getChannels(0)
                        .getTiersList())
                .extracting(tier -> tier.getKbps() + " " + GroupAddress.of(tier))
                .containsExactly("454 239.9.9.9:5004");
        refused(from("same-rate.mpd", "addresses: {3128: '239.9.9.9:5004'}"), "several tracks answer to '3128'");
        refused(
                from("signer.mpd", "tracks: [m3]"),
                "no track has the id or rate 'm3'; the tracks are 'm1' (1628 kbit/s");
        refused(from("trick-supplemental.mpd", "tracks: [t]"), "no track has the id or rate 't'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "dependencyId='v'>",
                "maxPlayoutRate='8'>",
                "codingDependency='false'>",
                "frameRate='1/2'>",
                "><EssentialProperty schemeIdUri='urn:mpeg:dash:srd:2014' value='0,0,0,1,1,2,2'/>",
                "><SupplementalProperty schemeIdUri='http://dashif.org/guidelines/TrickMode'/>",
                "><Viewpoint schemeIdUri='urn:example:camera' value='goal'/>",
                "><Accessibility schemeIdUri='urn:mpeg:dash:role:2011' value='sign'/>",
                "><EssentialProperty schemeIdUri='urn:mpeg:mpegB:cicp:TransferCharacteristics' value='16'/>"
            })
    void anyMarkKeepsATrackOutOfTheLadder(String mark) {
        assertThat(dash(VIDEO + "<Representation id='v' bandwidth='500000'/><Representation id='x' bandwidth='90000' "
                        + mark + "</Representation></AdaptationSet>"))
                .containsOnlyKeys(500);
    }

    @Test
    void aPlaylistsSecondCameraIsNoTier() {
        String angle = "#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID=\"v\",";
        assertThat(hls(angle + "NAME=\"Main\",DEFAULT=YES,URI=\"a.m3u8\"\n" + angle
                        + "NAME=\"Goal\",DEFAULT=NO,URI=\"b.m3u8\"\n" + STREAM
                        + ",BANDWIDTH=500000,VIDEO=\"v\"\na.m3u8\n" + STREAM + ",BANDWIDTH=300000,VIDEO=\"v\"\nb.m3u8"))
                .containsOnlyKeys(500);
    }

    @Test
    void aManifestWithoutVideoIsRadio() {
        assertThat(hls("#EXT-X-STREAM-INF:BANDWIDTH=96000,CODECS=\"mp4a.40.2\"\na.m3u8")
                        .get(96)
                        .getHeight())
                .isZero();
        assertThat(
                        dash("<AdaptationSet contentType='audio' codecs='ec-3'><Representation bandwidth='64000'/></AdaptationSet>")
                                .get(64)
                                .getCodec())
                .isEqualTo("eac3");
    }

    @Test
    void anHdrTierGoesOnlyToDevicesThatCanShowIt() {
        String screen = "distance_heights: 2, screen_lines: 2160";
        Lineup lineup = Lineup.of(read(from("dolby.m3u8", "fps: 50") + "devices: [{name: plain, " + screen
                + "}, {name: hdr10, hdr: [hdr10, hlg], " + screen + "}, {name: dolby, hdr: Dolby Vision, " + screen
                + "}]"));
        assertThat(List.of(0, 1, 2)).map(lineup.ladder("a")::playable).containsExactly(0b101, 0b101, 0b111);
        refusedHls(STREAM + ",BANDWIDTH=500000,VIDEO-RANGE=HLG\na.m3u8", "it needs one with 'hdr: [hlg]'");
    }

    @ParameterizedTest
    @CsvSource({"dvav.09.05, h264", "dva1.09.05, h264", "dvh1.05.06, hevc", "dvhe.05.06, hevc", "dav1.10.01, av1"})
    void dolbyVisionCountsAsItsEncoder(String codecString, String encoder) {
        write(
                "manifest",
                "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=500000,RESOLUTION=1280x720,FRAME-RATE=25,CODECS=\"" + codecString
                        + "\"\na.m3u8");
        TierConfig tier = read(channel("hls: manifest, scores: {500: {box: 4}}")
                        + "devices: [{name: box, hdr: Dolby Vision, distance_heights: 2, screen_lines: 2160}]")
                .getChannels(0)
                .getTiers(0);
        assertThat(tier.getCodec()).isEqualTo(encoder);
        assertThat(tier.getHdr()).isEqualTo("dolby-vision");
    }

    @Test
    void fieldRateAndWidthCountInTheScore() {
        int tv = 2;
        assertThat(Lineup.of(input("interlaced")).ladder("one").score(tv, 1))
                .isEqualTo(Lineup.of(read(channel("tiers: [{kbps: 8616, height: 1080, fps: 50, codec: h264}]")))
                        .ladder("a")
                        .score(tv, 0));
        Ladder scope = Lineup.of(input("scope")).ladder("one");
        // As sharp as 1080 lines, with fewer pixels to share the bits.
        Ladder full = Lineup.of(read(channel("tiers: [{kbps: 6360, height: 1080, fps: 25, codec: h264}]")))
                .ladder("a");
        assertThat(scope.score(tv, 1) - full.score(tv, 0)).isBetween(0.01, 0.1);
        assertThat(rates(read(from("scope.m3u8", "fps: 25")
                        + "devices: [{name: box, distance_heights: 3, screen_lines: 1080, max_height: 900}]")))
                .containsExactly(2650);
    }

    private static String from(String manifest, String keys) {
        return channel((manifest.endsWith(".mpd") ? "dash" : "hls") + ": '" + INPUTS.resolve(manifest) + "', " + keys);
    }

    private Map<Integer, TierConfig> hls(String entries) {
        return tiers("hls", "#EXTM3U\n" + entries);
    }

    private Map<Integer, TierConfig> dash(String sets) {
        return tiers("dash", "<MPD xmlns='urn:mpeg:dash:schema:mpd:2011'><Period>\n" + sets + "</Period></MPD>");
    }

    private Map<Integer, TierConfig> tiers(String kind, String manifest) {
        write("manifest", manifest);
        return Maps.uniqueIndex(
                read(channel(kind + ": manifest") + "packet_overhead_percent: 0")
                        .getChannels(0)
                        .getTiersList(),
                TierConfig::getKbps);
    }

    private void refusedHls(String entries, String cause) {
        assertThatThrownBy(() -> hls(entries))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }
}
