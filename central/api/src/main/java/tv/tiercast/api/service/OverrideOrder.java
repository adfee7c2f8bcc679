package tv.tiercast.api.service;

import java.util.ArrayList;
import java.util.List;
import tv.tiercast.api.model.OverrideNumber;
import tv.tiercast.controller.operator.Settings;

/** The newest numbered calls for overrides, clearing ones too. They are kept so that a late copy of an older one is known. */
final class OverrideOrder {
    /** The settings are written whole, and these take up to 350 kB of them. */
    static final int MOST_KEPT = 10_000;

    private OverrideOrder() {}

    /** Below 0 if the call is older than its token's newest for the viewer, 0 if it has that number, and else above 0. */
    static int compare(Settings settings, OverrideNumber call) {
        return Backend.accessOf(settings).getOverrideNumbersList().stream()
                .filter(known -> isAlike(known, call))
                .mapToInt(known -> Long.compareUnsigned(call.getSequence(), known.getSequence()))
                .findFirst()
                .orElse(1);
    }

    static Settings with(Settings settings, OverrideNumber call) {
        return SettingsWriter.withAccess(settings, access -> {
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
