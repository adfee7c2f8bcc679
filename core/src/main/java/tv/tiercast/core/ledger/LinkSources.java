package tv.tiercast.core.ledger;

import tv.tiercast.protocol.ledger.Declaration;

/**
 * Names a source's declaration for a link below the uplink, as in "operator on east". To the controllers that is one more source of
 * the site. So sequences, withdrawals, expiries, seals, restores and the audit trail need no rule for links.
 */
public final class LinkSources {
    // No source and no link has a space in its name.
    private static final String ON = " on ";

    private LinkSources() {}

    /** For the uplink, whose name is empty, that is the source itself. */
    public static String named(String source, String link) {
        return link.isEmpty() ? source : source + ON + link;
    }

    /** Empty for the uplink. */
    public static String linkOf(Declaration declaration) {
        return linkOf(declaration.getSource());
    }

    public static String linkOf(String named) {
        int at = named.lastIndexOf(ON);
        return at < 0 ? "" : named.substring(at + ON.length());
    }

    public static String withoutLink(String named) {
        int at = named.lastIndexOf(ON);
        return at < 0 ? named : named.substring(0, at);
    }
}
