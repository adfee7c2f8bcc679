package tv.tiercast.core.ledger;

import java.util.List;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;
import tv.tiercast.protocol.ledger.DeclarationOrBuilder;

/**
 * A shared link's budget. A declaration for it is kept at each of its sites as a link reading, since no site can have more than
 * the whole link. So it is ordered, audited, backed up and ended like any other.
 */
public final class LinkBudgets {
    // Neither a link's name nor an operator's source has a space.
    private static final String PREFIX = "link ";

    private LinkBudgets() {}

    public static long normalKbps(LinkConfig link) {
        return Budgets.tvKbps((double) link.getKbps(), link.getTvShare());
    }

    /** A source's declaration for the link, as its sites keep it. */
    public static Declaration forLink(String link, Declaration asked) {
        return asked.toBuilder()
                .setSource(sourceAt(link, asked.getSource()))
                .setLinkReading(true)
                .build();
    }

    private static String sourceAt(String link, String source) {
        return PREFIX + link + " " + source;
    }

    public static boolean isForLink(DeclarationOrBuilder declaration) {
        return declaration.getSource().startsWith(PREFIX);
    }

    public static List<Declaration> liveIn(Budget site, String link) {
        return live(knownTo(site, link));
    }

    public static List<Declaration> live(List<Declaration> calls) {
        return calls.stream().filter(one -> !one.getWithdrawn()).toList();
    }

    /** The newest call of each source, withdrawals included. */
    public static List<Declaration> knownTo(Budget site, String link) {
        String prefix = sourceAt(link, "");
        return site.getDeclarationsList().stream()
                .filter(one -> !one.getLeftLink() && one.getSource().startsWith(prefix))
                .toList();
    }

    /** Those of the link's newest calls that would change what a site with these has in force. */
    public static List<Declaration> newsFor(List<Declaration> known, List<Declaration> newest) {
        List<String> inForce = live(known).stream().map(Declaration::getSource).toList();
        return DeclarationJoin.of(known, newest).stream()
                .filter(one -> !known.contains(one) && (!one.getWithdrawn() || inForce.contains(one.getSource())))
                .toList();
    }

    /** Joins calls that other sites of the link have taken with this site's. */
    public static Budget joined(Budget site, List<Declaration> news) {
        List<String> sources = news.stream().map(Declaration::getSource).toList();
        List<Declaration> own = site.getDeclarationsList().stream()
                .filter(one -> !(one.getLeftLink() && sources.contains(one.getSource())))
                .toList();
        return site.toBuilder()
                .clearDeclarations()
                .addAllDeclarations(DeclarationJoin.of(own, news))
                .build();
    }

    public static long budgetKbps(LinkConfig link, List<Declaration> calls) {
        return Math.min(
                link.getKbps(),
                live(calls).stream().mapToLong(Declaration::getKbps).min().orElse(normalKbps(link)));
    }

    /** Ends what was declared for any link but this one. */
    public static Budget onlyFor(String link, Budget site) {
        Budget.Builder next = site.toBuilder();
        for (Declaration.Builder one : next.getDeclarationsBuilderList()) {
            if (isForLink(one) && !one.getSource().startsWith(sourceAt(link, ""))) {
                one.setLeftLink(one.getLeftLink() || !one.getWithdrawn()).setWithdrawn(true);
            }
        }
        return next.build();
    }
}
