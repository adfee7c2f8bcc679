package tv.tiercast.api.server;

import java.util.List;
import tv.tiercast.api.model.BackupRequest;
import tv.tiercast.api.model.BudgetEntry;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.server.SettingsGate.Need;
import tv.tiercast.api.service.AuditLog;
import tv.tiercast.api.service.Backend;
import tv.tiercast.api.service.BudgetCalls;
import tv.tiercast.api.service.BudgetListing;
import tv.tiercast.api.service.ChannelRuleCalls;
import tv.tiercast.api.service.ConfigCalls;
import tv.tiercast.api.service.FleetQueries;
import tv.tiercast.api.service.HistoryAccess;
import tv.tiercast.api.service.MembershipCalls;
import tv.tiercast.api.service.PastViewerCalls;
import tv.tiercast.api.service.PortsQueries;
import tv.tiercast.api.service.PortsUploads;
import tv.tiercast.api.service.PriorityCalls;
import tv.tiercast.api.service.Replanner;
import tv.tiercast.api.service.RestartSafety;
import tv.tiercast.api.service.RevocationCalls;
import tv.tiercast.api.service.SiteCalls;
import tv.tiercast.api.service.StatusCalls;
import tv.tiercast.api.service.TicketCalls;
import tv.tiercast.api.service.TierCalls;
import tv.tiercast.api.service.TokenCalls;
import tv.tiercast.api.service.ViewerCalls;
import tv.tiercast.api.wire.ChannelRuleEndpoints;
import tv.tiercast.api.wire.Endpoints;
import tv.tiercast.api.wire.PortsEndpoints;
import tv.tiercast.runtime.keys.Credentials;

/** Which code answers which endpoint. One that names no {@link Need} is answered only from confirmed settings. */
final class Routes {
    private Routes() {}

    static List<Route<?, ?>> of(
            Backend backend,
            FleetQueries fleet,
            StatusCalls status,
            HistoryAccess history,
            PastViewerCalls past,
            AuditLog audit,
            Credentials credentials) {
        SiteCalls sites = new SiteCalls(backend);
        ViewerCalls viewers = new ViewerCalls(backend);
        BudgetCalls budgets = new BudgetCalls(backend);
        TicketCalls tickets = new TicketCalls(backend, audit);
        TokenCalls tokens = new TokenCalls(backend, audit);
        PriorityCalls priorities = new PriorityCalls(backend, audit);
        RevocationCalls revocations = new RevocationCalls(backend, audit, credentials);
        MembershipCalls members = new MembershipCalls(backend, audit, history);
        RestartSafety restarts = new RestartSafety(backend, fleet);
        Replanner replanner = new Replanner(backend, fleet);
        TierCalls tiers = new TierCalls(backend, replanner, audit);
        ChannelRuleCalls rules = new ChannelRuleCalls(backend, replanner, audit);
        PortsQueries ports = new PortsQueries(backend);
        PortsUploads uploads = new PortsUploads(backend, audit);
        ConfigCalls configs = new ConfigCalls(backend, fleet, replanner, audit);
        return List.of(
                new Route<>(Endpoints.READY, Need.NOTHING, (none, who) -> status.health()),
                new Route<>(Endpoints.LIVE, Need.NOTHING, (none, who) -> status.health()),
                new Route<>(Endpoints.STATUS, Need.PREFERRED, (none, who) -> status.status()),
                new Route<>(Endpoints.LEADERS, Need.NOTHING, (none, who) -> status.leaders()),
                new Route<>(Endpoints.SAFE_TO_RESTART, Need.PREFERRED, (request, who) -> restarts.judge(request)),
                new Route<>(Endpoints.SITES, Need.PREFERRED, (request, who) -> fleet.sites(request)),
                new Route<>(Endpoints.SITE, Need.PREFERRED, (request, who) -> sites.site(request)),
                new Route<>(PortsEndpoints.LIST, (none, who) -> ports.list()),
                new Route<>(PortsEndpoints.ONE, (request, who) -> ports.rows(request)),
                new Route<>(PortsEndpoints.UPLOAD, uploads::upload),
                new Route<>(Endpoints.LEDGER, Need.FOR_REFUSALS, (request, who) -> sites.ledger(request)),
                new Route<>(
                        Endpoints.VIEWER,
                        Need.PREFERRED,
                        (request, who) -> past.presentOrPast(request, who, viewers::viewer)),
                new Route<>(
                        Endpoints.BUDGETS,
                        Routes::ofBudgets,
                        (request, who) -> budgets.declare(
                                who.equals(ApiAuthorizer.WARM_UP)
                                        ? request.toBuilder().setDryRun(true).build()
                                        : request,
                                who)),
                new Route<>(
                        Endpoints.BUDGET_LIST, Need.PREFERRED, (request, who) -> BudgetListing.of(backend, request)),
                new Route<>(Endpoints.READINGS, Need.FOR_REFUSALS, (request, who) -> budgets.readings(request, who)),
                new Route<>(Endpoints.WHAT_IF, (request, who) -> replanner.whatIf(request)),
                new Route<>(Endpoints.CONFIG, (request, who) -> configs.config(request)),
                new Route<>(Endpoints.CONFIG_HISTORY, (none, who) -> configs.history()),
                new Route<>(Endpoints.CONFIG_PREVIEW, (change, who) -> configs.preview(change)),
                new Route<>(Endpoints.CONFIG_APPLY, configs::apply),
                new Route<>(Endpoints.TICKET, (request, who) -> tickets.issue(request)),
                new Route<>(Endpoints.TICKET_BATCH, (batch, who) -> tickets.issueAll(batch)),
                new Route<>(Endpoints.PRIORITIES, (request, who) -> priorities.list(request)),
                new Route<>(Endpoints.DISABLED_TIERS, (none, who) -> tiers.list()),
                new Route<>(Endpoints.TIER_DISABLE, tiers::disable),
                new Route<>(Endpoints.TIER_ENABLE, tiers::enable),
                new Route<>(ChannelRuleEndpoints.LIST, Need.PREFERRED, (none, who) -> rules.list()),
                new Route<>(ChannelRuleEndpoints.ADD, rules::add),
                new Route<>(ChannelRuleEndpoints.PREVIEW, (request, who) -> rules.preview(request)),
                new Route<>(ChannelRuleEndpoints.CLEAR, rules::clear),
                new Route<>(Endpoints.PRIORITY_SET, priorities::set),
                new Route<>(Endpoints.PRIORITY_CLEAR, priorities::clear),
                new Route<>(Endpoints.TICKET_KEYS, (none, who) -> tickets.keys()),
                new Route<>(Endpoints.TICKET_KEY_ADD, (none, who) -> tickets.addKey(who)),
                new Route<>(Endpoints.TICKET_KEY_RETIRE, tickets::retireKey),
                new Route<>(Endpoints.RETIRED_KEYS_TRUST, (none, who) -> tickets.trustRetiredKeys(who)),
                new Route<>(Endpoints.CALLER, Need.PREFERRED, (none, who) -> tokens.named(who)),
                new Route<>(Endpoints.TOKENS, (none, who) -> tokens.tokens()),
                new Route<>(Endpoints.TOKEN_ADD, tokens::add),
                new Route<>(Endpoints.TOKEN_REVOKE, tokens::revoke),
                new Route<>(Endpoints.REVOCATIONS, (none, who) -> revocations.list()),
                new Route<>(Endpoints.REVOCATION_ADD, revocations::add),
                new Route<>(Endpoints.AUDIT, Need.PREFERRED, (none, who) -> audit.trail()),
                new Route<>(Endpoints.CONTROLLER_ADD, members::add),
                new Route<>(Endpoints.CONTROLLER_DRAIN, members::drain),
                new Route<>(Endpoints.CONTROLLER_GONE, Need.RESCUE, members::gone),
                new Route<>(Endpoints.RECOVER, Need.RESCUE, (empty, who) -> members.recover(who)),
                new Route<>(Endpoints.CONTROLLER_REMOVE, members::remove),
                new Route<>(
                        Endpoints.BACKUP,
                        (BackupRequest request) -> request.getWithoutQuorum() ? Need.RESCUE : Need.CONFIRMED,
                        members::backup));
    }

    /** A cut that names its sites' numbers and figures waits for nothing but its shards. */
    private static Need ofBudgets(BudgetRequest request) {
        return request.getBudgetsList().stream().allMatch(Routes::isSpeltOut) ? Need.FOR_REFUSALS : Need.PREFERRED;
    }

    private static boolean isSpeltOut(BudgetEntry entry) {
        return (entry.hasKbps() || entry.hasWithdraw())
                && (entry.hasSite()
                        || (entry.hasSites() && entry.getSites().chars().noneMatch(Character::isLetter)));
    }
}
