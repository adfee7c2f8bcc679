package tv.tiercast.core.ledger;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.runtime.BadInputException;

/**
 * The links below a site's uplink, and which ports are behind each. Links are numbered as they are listed, from 1, and each is
 * listed after the one that it is under. So falling numbers go from the homes towards the uplink. Immutable.
 */
public final class LinkTree {
    public static final int UPLINK = 0;

    public static final int MAX_LINKS = 1_024;

    /** The most links on a viewer's way, beside the uplink. */
    public static final int MAX_DEPTH = 6;

    /** The links' own names count too. */
    public static final int MAX_PORTS = 8_192;

    /** A snapshot keeps the longest ports of so many. Without its port, a viewer would be charged to the uplink alone. */
    public static final int MAX_VIEWERS = 25_000;

    public static final LinkTree NONE = new LinkTree();

    private static final Pattern NAME = Pattern.compile("(?!/)[\\p{Graph}&&[^*]]{1,32}(?<!/)");

    private final List<LinkConfig> configs = new ArrayList<>();
    private final IntList parents = IntArrayList.of(Ledger.NONE);
    private final Object2IntMap<String> byPort = new Object2IntOpenHashMap<>();

    private LinkTree() {}

    /** Throws {@link BadInputException} for a wrong one. */
    public static LinkTree of(List<LinkConfig> links) {
        return of(links, (link, problem) -> new BadInputException(problem));
    }

    /** The same, with errors that say where the link was written. */
    public static LinkTree of(List<LinkConfig> links, BiFunction<LinkConfig, String, RuntimeException> error) {
        LinkTree tree = links.isEmpty() ? NONE : new LinkTree();
        for (LinkConfig link : links) {
            String problem = tree.add(link);
            if (problem != null) {
                throw error.apply(link, "link '" + link.getName() + "' " + problem);
            }
        }
        return tree;
    }

    /** The tree of this budget, which is this very object if that has the same. */
    public LinkTree updatedTo(Budget budget) {
        List<LinkConfig> listed = LinkBudgets.configsOf(budget);
        return configs.equals(listed) ? this : of(listed);
    }

    public boolean isEmpty() {
        return configs.isEmpty();
    }

    /** With the uplink. */
    public int size() {
        return parents.size();
    }

    /** {@link Ledger#NONE} for the uplink. */
    public int parent(int link) {
        return parents.getInt(link);
    }

    /** Empty for the uplink. */
    public String name(int link) {
        return link == UPLINK ? "" : configs.get(link - 1).getName();
    }

    /** {@link Ledger#NONE} if there is no such link. */
    public int named(String name) {
        int link = byPort.getOrDefault(name, UPLINK);
        return name(link).equals(name) ? link : Ledger.NONE;
    }

    /** The last link on the way to a port: the one that has it, or else the nearest port around it, or else the uplink. */
    public int linkOf(String port) {
        for (int end = isEmpty() ? 0 : port.length(); end > 0; end = port.lastIndexOf('/', end - 1)) {
            int link = byPort.getOrDefault(port.substring(0, end), UPLINK);
            if (link != UPLINK) {
                return link;
            }
        }
        return UPLINK;
    }

    /** The names of the links from below the uplink down to this one. */
    public List<String> wayTo(int lastLink) {
        List<String> way = new ArrayList<>();
        for (int link = lastLink; link != UPLINK; link = parent(link)) {
            way.add(0, name(link));
        }
        return way;
    }

    public static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    /** Returns what is wrong with it, if anything. */
    private @Nullable String add(LinkConfig link) {
        int parent = named(link.getUnder());
        if (parent == Ledger.NONE) {
            return "is under '" + link.getUnder() + "', which is no link before it";
        }
        if (configs.size() == MAX_LINKS) {
            return "is one too many: a site may have " + MAX_LINKS + " links";
        }
        if (depth(parent) == MAX_DEPTH) {
            return "is too deep: at most " + MAX_DEPTH + " links may follow each other below the uplink";
        }
        if (named(link.getName()) > UPLINK) {
            return "is defined twice";
        }
        configs.add(link);
        parents.add(parent);
        for (String port : Iterables.concat(List.of(link.getName()), link.getPortsList())) {
            int owner = byPort.getOrDefault(port, configs.size());
            if (!isName(port)) {
                return "cannot have the name or port '" + port + "'. That needs 1 to 32 printable ASCII characters,"
                        + " with no space, no star, and no slash at either end";
            }
            if (owner != configs.size()) {
                return "has the port '" + port + "', which is already behind link '" + name(owner) + "'";
            }
            byPort.put(port, owner);
        }
        return byPort.size() > MAX_PORTS ? "has too many ports: a site's links may name " + MAX_PORTS : null;
    }

    private int depth(int link) {
        return link == UPLINK ? 0 : 1 + depth(parent(link));
    }
}
