package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import tv.tiercast.api.model.OverrideNumber;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.protocol.site.NumberedRuling;

/** The newest numbered calls for overrides, clearing ones too. They are kept so that a late copy of an older one is known. */
final class OverrideOrder {
    /** The settings are written whole, and these take up to 350 kB of them. */
    static final int MOST_KEPT = 10_000;

    private OverrideOrder() {}

    /** Below 0 if the call is older than its token's newest for the viewer, 0 if it has that number, and else above 0. */
    static int compare(Settings settings, OverrideNumber call) {
        LongStream ours = Backend.accessOf(settings).getOverrideNumbersList().stream()
                .filter(known -> isAlike(known, call))
                .mapToLong(OverrideNumber::getSequence);
        LongStream sites = SettingsEdits.numberedRulings(settings, call.getSite()).stream()
                .filter(known -> known.getViewer() == call.getViewer() && known.getToken() == call.getToken())
                .mapToLong(NumberedRuling::getSequence);
        return LongStream.concat(ours, sites)
                .mapToInt(known -> Long.compareUnsigned(call.getSequence(), known))
                .min()
                .orElse(1);
    }

    static Settings with(Settings settings, OverrideNumber call) {
        NumberedRuling forSite = NumberedRuling.newBuilder()
                .setToken(call.getToken())
                .setViewer(call.getViewer())
                .setSequence(call.getSequence())
                .build();
        return SettingsWriter.withAccess(SettingsEdits.withNumber(settings, call.getSite(), forSite), access -> {
            List<OverrideNumber> kept = new ArrayList<>(access.getOverrideNumbersList());
            kept.removeIf(known -> isAlike(known, call));
            kept.add(call);
            access.clearOverrideNumbers()
                    .addAllOverrideNumbers(kept.subList(Math.max(0, kept.size() - MOST_KEPT), kept.size()));
        });
    }

    private static boolean isAlike(OverrideNumber one, OverrideNumber other) {
        return one.getViewer() == other.getViewer()
                && one.getSite() == other.getSite()
                && one.getToken() == other.getToken();
    }
}
