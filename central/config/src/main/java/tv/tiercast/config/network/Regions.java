package tv.tiercast.config.network;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** A cut must not miss a site because someone typed its region another way. */
public final class Regions {
    private static final Pattern GAPS = Pattern.compile("[\\s_.,\\p{Pd}]+");

    private Regions() {}

    /** Equal for names that differ only in letter case, in how accents are encoded, or in what parts their words. */
    public static String key(String region) {
        return GAPS.matcher(Normalizer.normalize(region, Normalizer.Form.NFKC))
                .replaceAll(" ")
                .strip()
                .toLowerCase(Locale.ROOT);
    }
}
