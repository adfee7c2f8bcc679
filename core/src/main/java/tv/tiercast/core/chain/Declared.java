package tv.tiercast.core.chain;

import tv.tiercast.core.ledger.Budgets;
import tv.tiercast.core.ledger.LinkBudgets;
import tv.tiercast.core.ledger.LinkKbps;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.chain.DeclaredBudget;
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

    /** A budget that has nothing else. It lists those of all links together, so it has no figure of its own. */
    public Budget asBudget() {
        return Budget.newBuilder()
                .setRevision(revision())
                .addAllDeclarations(message.getDeclarationsList())
                .addAllRefused(message.getRefusedList())
                .build();
    }

    /** See {@link Budgets#takeOrRefuse}. */
    public Declared declare(Declaration declaration) {
        return revised(Budgets.takeOrRefuse(asBudget(), declaration));
    }

    public Declared expire(long wallMs) {
        return revised(Budgets.expire(asBudget(), wallMs));
    }

    /** What a budget's links would allow with these declarations in place of their own. No step but an early cut is stored above it. */
    public LinkKbps limits(Budget ledgers) {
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
        Budget revised = ledgers.toBuilder()
                .setRevision(revision())
                .clearRefused()
                .addAllRefused(message.getRefusedList())
                .build();
        return Budgets.withTvShare(
                LinkBudgets.withDeclarations(revised, message.getDeclarationsList()), Budgets.tvShare(ledgers));
    }

    /** With the declarations of this budget. */
    public Declared revised(Budget next) {
        return numbered(next, revision()).equals(this) ? this : numbered(next, revision() + 1);
    }

    private Declared numbered(Budget budget, long revision) {
        return new Declared(DeclaredBudget.newBuilder()
                .setRevision(revision)
                .addAllDeclarations(LinkBudgets.declarations(budget))
                .addAllRefused(budget.getRefusedList())
                .build());
    }
}
