package tv.tiercast.core.chain;

import java.util.List;
import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.chain.DeclaredBudget;
import tv.tiercast.protocol.config.LinkConfig;
import tv.tiercast.protocol.ledger.Budget;
import tv.tiercast.protocol.ledger.Declaration;

/**
 * The declarations and pushed readings of a site. The controllers own them, and each change makes a higher revision. A method
 * that changes nothing returns this very object. The site's uplink and share are not here, since only the site can tell how
 * much of a change of those it must put off.
 */
public record Declared(DeclaredBudget message) {
    /** Before anything is known. It is older than every budget. */
    static final Declared NOTHING = new Declared(DeclaredBudget.getDefaultInstance());

    /** The first revision, from a ledger's budget. That is empty for a new site, and has the declarations of 0.5.0. */
    static Declared first(Budget ledgers) {
        return NOTHING.numbered(Budgets.withUplink(ledgers, Long.MAX_VALUE), ledgers.getRevision() + 1);
    }

    public long revision() {
        return message.getRevision();
    }

    /** A budget that has nothing else. */
    public Budget asBudget() {
        return joinedWith(Budget.getDefaultInstance());
    }

    /** See {@link Budgets#takeOrRefuse}. */
    public Declared declare(Declaration declaration) {
        return revised(Budgets.takeOrRefuse(asBudget(), declaration));
    }

    /** The same for a link of the site's tree. The uplink's name is empty. */
    public Declared declare(String link, Declaration declaration) {
        return link.isEmpty() ? declare(declaration) : with(link, ofLink(link).declare(declaration));
    }

    /** Those of a link below the uplink. They go by its name alone, so they hold wherever a change of the network puts it. */
    public Declared ofLink(String link) {
        return new Declared(message.getLinksOrDefault(link, DeclaredBudget.getDefaultInstance()));
    }

    public Declared expire(long wallMs) {
        Declared next = revised(Budgets.expire(asBudget(), wallMs));
        for (String link : message.getLinksMap().keySet()) {
            next = next.with(link, ofLink(link).expire(wallMs));
        }
        return next;
    }

    private Declared with(String link, Declared own) {
        return own.equals(ofLink(link))
                ? this
                : new Declared(message.toBuilder()
                        .setRevision(revision() + 1)
                        .putLinks(link, own.message.toBuilder().clearRevision().build())
                        .build());
    }

    /** A budget with these links, and with what is declared for those that are new to it. */
    Budget withLinks(Budget budget, List<LinkConfig> links) {
        return LinkBudgets.configsOf(budget).equals(links) || budget.getRevision() > revision()
                ? LinkBudgets.withLinks(budget, links)
                : onLinksOf(LinkBudgets.withLinks(budget, links));
    }

    private Budget onLinksOf(Budget site) {
        return LinkBudgets.changed(
                site,
                (link, budget) ->
                        LinkBudgets.underEntry(link, ofLink(link.getName()).joinedWith(budget)));
    }

    /** What a budget would allow with these declarations in place of its own. No step but an early cut is stored above it. */
    public long limitKbps(Budget ledgers) {
        return Budgets.effectiveKbps(underShareOf(ledgers));
    }

    /** The same for every link. */
    LinkKbps limits(Budget ledgers) {
        return LinkKbps.allowedBy(underShareOf(ledgers));
    }

    /** What a ledger's budget becomes once its site has taken these declarations and these terms. */
    public Budget under(SiteTerms terms, Budget ledgers) {
        return Budgets.withUplink(
                Budgets.withTvShare(terms.applyTo(into(ledgers)), terms.tvShare()), terms.uplinkKbps());
    }

    /** The same declarations under a revision above the site's, which may be from a history that is lost. */
    Declared above(long revision) {
        return new Declared(message.toBuilder()
                .setRevision(Math.max(revision, revision()) + 1)
                .build());
    }

    /** A ledger's budget with these declarations, unless it has these or later ones. */
    Budget into(Budget ledgers) {
        return ledgers.getRevision() >= revision() ? ledgers : underShareOf(ledgers);
    }

    private Budget underShareOf(Budget ledgers) {
        return Budgets.withTvShare(onLinksOf(joinedWith(ledgers)), Budgets.tvShare(ledgers));
    }

    private Budget joinedWith(Budget sites) {
        return sites.toBuilder()
                .setRevision(revision())
                .clearDeclarations()
                .addAllDeclarations(message.getDeclarationsList())
                .clearRefused()
                .addAllRefused(message.getRefusedList())
                .build();
    }

    /** With the declarations of this budget. */
    public Declared revised(Budget next) {
        return numbered(next, revision()).equals(this) ? this : numbered(next, revision() + 1);
    }

    private Declared numbered(Budget budget, long revision) {
        return new Declared(DeclaredBudget.newBuilder()
                .setRevision(revision)
                .addAllDeclarations(budget.getDeclarationsList())
                .addAllRefused(budget.getRefusedList())
                .putAllLinks(message.getLinksMap())
                .build());
    }
}
