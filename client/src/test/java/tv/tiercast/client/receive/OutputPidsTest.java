package tv.tiercast.client.receive;

import static org.assertj.core.api.Assertions.assertThat;
import static tv.tiercast.client.receive.LoopbackHeadEnd.VIDEO;
import static tv.tiercast.client.receive.LoopbackHeadEnd.lettersOn;
import static tv.tiercast.client.receive.LoopbackHeadEnd.sound;
import static tv.tiercast.client.receive.LoopbackHeadEnd.track;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tv.tiercast.client.receive.OutputPids.Change;

class OutputPidsTest {
    private static final int MP2 = 0x03;
    private static final int AC3 = 0x81;
    private static final ProgramTrack ENGLISH = sound(MP2, 0x101, "eng");
    private static final ProgramTrack FRENCH = sound(MP2, 0x102, "fra");

    private final OutputPids pids = new OutputPids();

    @Test
    void aLanguageStaysOnItsPidThroughACut() {
        LoopbackHeadEnd high = new LoopbackHeadEnd();
        LoopbackHeadEnd low = new LoopbackHeadEnd();

        byte[] output = high.send(0, i -> high.programStep(i, 0, 1, "HEF", VIDEO, ENGLISH, FRENCH))
                .splicedTo(low.send(0, i -> low.programStep(i, 0, 2, "Lf", VIDEO, sound(MP2, 0x101, "fra"))), 2500);

        assertThat(lettersOn(0x101, output)).matches("E{75,76}");
        assertThat(lettersOn(0x102, output)).matches("F+f+").hasSize(200);
        assertThat(LoopbackHeadEnd.piecesOf(output, MediaFrame.class))
                .allMatch(frame -> frame.program().number() == 1);
    }

    @Test
    void aPidIsKeptForATrackThatIsAway() {
        adopt(Change.CHANNEL, VIDEO, ENGLISH, FRENCH);

        assertThat(adopt(Change.TIER, track(0x1B, 0x500, ""), sound(MP2, 0x101, "deu"), sound(AC3, 0x102, "fra")))
                .containsExactly(0x100, 0x103, 0x104);
        assertThat(adopt(Change.TIER, FRENCH, VIDEO, sound(0x04, 0x700, "eng"))).containsExactly(0x102, 0x100, 0x101);
    }

    @Test
    void aTierThatStatesNoLanguageFillsIn() {
        adopt(Change.CHANNEL, VIDEO, ENGLISH);

        assertThat(adopt(Change.TIER, VIDEO, track(MP2, 0x200, ""))).containsExactly(0x100, 0x101);
        assertThat(adopt(Change.TIER, VIDEO, sound(MP2, 0x200, "fra"))).containsExactly(0x100, 0x200);
    }

    @Test
    void privateTracksAreToldApartByTheirDescriptors() {
        adopt(Change.CHANNEL, VIDEO, track(0x06, 0x101, "6a0100"), track(0x06, 0x102, "5908 656e6710 00010001"));

        assertThat(adopt(
                        Change.TIER, VIDEO, track(0x06, 0x101, "5908 656e6710 00020002"), track(0x06, 0x102, "7a0100")))
                .containsExactly(0x100, 0x102, 0x103);
    }

    @Test
    void theSoundPlaysOnWhenTheSenderOrANewChannelChangesItsLanguage() {
        adopt(Change.CHANNEL, VIDEO, ENGLISH, FRENCH);

        assertThat(adopt(Change.TABLES, VIDEO, sound(MP2, 0x101, "deu"), FRENCH))
                .containsExactly(0x100, 0x101, 0x102);
        assertThat(adopt(Change.CHANNEL, track(0x24, 0x100, ""), sound(MP2, 0x900, "fra")))
                .containsExactly(0x103, 0x101);
    }

    /** A first slate lists AC-3 as ATSC does, whichever way its channel will. */
    @Test
    void oneCodecKeepsItsPidHoweverItIsListed() {
        adopt(Change.CHANNEL, VIDEO, track(AC3, 0x101, ""));

        assertThat(adopt(Change.TIER, VIDEO, track(0x06, 0x200, "6a0100"))).containsExactly(0x100, 0x101);
    }

    @Test
    void aLooseTableNeverLandsOnATracksPid() {
        adopt(Change.CHANNEL, VIDEO);
        adopt(Change.TIER, track(0x1B, 0x500, ""));

        assertThat(Stream.of(0x12, 0x100, OutputPids.MAP_PID).map(pids::of)).containsExactly(0x12, -1, -1);
    }

    private List<Integer> adopt(Change change, ProgramTrack... tracks) {
        pids.adopt(new TsProgram(1, 1, 0, LoopbackHeadEnd.hex(""), List.of(tracks), tracks[0]), change);
        return Stream.of(tracks).map(track -> pids.of(track.pid())).toList();
    }
}
