package tv.tiercast.protocol.ticket;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import tv.tiercast.runtime.BadInputException;

/** The names of packages, as tickets, tables and networks write them. */
public final class PackageNames {
    /** So many names of the greatest length still leave a Hello within one datagram. */
    public static final int MAX_PER_TICKET = 12;

    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_.+-]{0,23}");
    private static final Splitter LIST = Splitter.onPattern("[\\s\\h,;|]").omitEmptyStrings();

    private PackageNames() {}

    /** The name in lower case. Throws {@link BadInputException} if no package can have it. */
    public static String of(String written) {
        String name = written.toLowerCase(Locale.ROOT);
        if (!NAME.matcher(name).matches()) {
            throw new BadInputException(
                    "'" + Ascii.truncate(written, 40, "...")
                            + "' cannot name a package: use up to 24 ASCII letters, digits and _.+-, starting with a letter or digit");
        }
        return name;
    }

    /** The names in a cell or a flag, sorted. Spaces, commas, semicolons or bars part them. */
    public static List<String> in(String list) {
        List<String> names = LIST.splitToStream(list)
                .map(PackageNames::of)
                .distinct()
                .sorted()
                .toList();
        if (names.isEmpty()) {
            throw new BadInputException("the list of packages names none; leave it out to allow every channel");
        }
        return names;
    }
}
