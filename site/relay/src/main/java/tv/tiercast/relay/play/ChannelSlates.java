package tv.tiercast.relay.play;

import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tv.tiercast.client.receive.Slate;
import tv.tiercast.client.receive.TsProgram;
import tv.tiercast.protocol.relay.ChannelGuide;

/**
 * How the slate stands in for each channel. Some players choose their decoders once, so a stream that begins with the slate must have
 * the codecs of a channel that may not be arriving.
 */
public final class ChannelSlates {
    private final Supplier<Slate> slate;
    private final Supplier<ChannelGuide> guide;
    private final UplinkTiers tiers;

    public ChannelSlates(Supplier<Slate> slate, Supplier<ChannelGuide> guide, UplinkTiers tiers) {
        this.slate = slate;
        this.guide = guide;
        this.tiers = tiers;
    }

    Slate loop() {
        return slate.get();
    }

    /** Its sound is its programme, so a picture that stands still calls for no slate. */
    boolean isRadio(int channel) {
        return entryOf(channel).getRadio();
    }

    /** As it was last seen. Or else that of another channel in its codecs, since an operator's channels are mostly alike. */
    TsProgram likelyProgram(int channel) {
        ChannelGuide.Entry entry = entryOf(channel);
        Map<Long, TsProgram> seen = tiers.programs();
        return Stream.concat(
                        entry.getAddressesList().stream().flatMap(address -> Stream.ofNullable(seen.get(address))),
                        seen.values().stream()
                                .filter(other ->
                                        other.hasPictures() && other.mayBeIn(entry.getCodec(), entry.getSoundCodec())))
                .findFirst()
                .orElseGet(() -> loop().programIn(entry.getCodec(), entry.getSoundCodec()));
    }

    private ChannelGuide.Entry entryOf(int channel) {
        return guide.get().getChannelsOrDefault(channel, ChannelGuide.Entry.getDefaultInstance());
    }
}
