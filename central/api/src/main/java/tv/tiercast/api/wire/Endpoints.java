package tv.tiercast.api.wire;

import tv.tiercast.api.model.AuditTrail;
import tv.tiercast.api.model.Backup;
import tv.tiercast.api.model.BackupRequest;
import tv.tiercast.api.model.BudgetAnswer;
import tv.tiercast.api.model.BudgetList;
import tv.tiercast.api.model.BudgetListRequest;
import tv.tiercast.api.model.BudgetRequest;
import tv.tiercast.api.model.ConfigChange;
import tv.tiercast.api.model.ConfigHistory;
import tv.tiercast.api.model.ConfigPreview;
import tv.tiercast.api.model.ConfigRequest;
import tv.tiercast.api.model.ConfigVersion;
import tv.tiercast.api.model.ControllerAddresses;
import tv.tiercast.api.model.ControllerId;
import tv.tiercast.api.model.DisabledTiers;
import tv.tiercast.api.model.DrainRequest;
import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.Health;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.model.IssuedTicket;
import tv.tiercast.api.model.IssuedTickets;
import tv.tiercast.api.model.Leaders;
import tv.tiercast.api.model.PriorityOutcome;
import tv.tiercast.api.model.PriorityOverride;
import tv.tiercast.api.model.PriorityOverrideList;
import tv.tiercast.api.model.ReadingsRequest;
import tv.tiercast.api.model.RestartRequest;
import tv.tiercast.api.model.RestartVerdict;
import tv.tiercast.api.model.RevocationList;
import tv.tiercast.api.model.SignedRevocation;
import tv.tiercast.api.model.Site;
import tv.tiercast.api.model.SiteList;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.model.SitesRequest;
import tv.tiercast.api.model.Status;
import tv.tiercast.api.model.TicketBatch;
import tv.tiercast.api.model.TicketKeyId;
import tv.tiercast.api.model.TicketKeyList;
import tv.tiercast.api.model.TicketRequest;
import tv.tiercast.api.model.TierDisabling;
import tv.tiercast.api.model.TierRequest;
import tv.tiercast.api.model.Token;
import tv.tiercast.api.model.TokenList;
import tv.tiercast.api.model.TokenName;
import tv.tiercast.api.model.Viewer;
import tv.tiercast.api.model.ViewerRequest;
import tv.tiercast.api.model.WhatIfRequest;
import tv.tiercast.api.wire.Endpoint.Kind;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.ledger.SiteSnapshot;

/** Every call of the API. */
public final class Endpoints {
    public static final Endpoint<Empty, Health> READY = new Endpoint<>(
            "GET",
            "/readyz",
            Kind.OPEN,
            Empty.getDefaultInstance(),
            Health.getDefaultInstance(),
            "Named checks; 503 unless those needed for readiness pass");

    public static final Endpoint<Empty, Health> LIVE = new Endpoint<>(
            "GET",
            "/healthz",
            Kind.OPEN,
            Empty.getDefaultInstance(),
            Health.getDefaultInstance(),
            "The same checks; 200 whenever the process answers");

    public static final Endpoint<Empty, Status> STATUS = new Endpoint<>(
            "GET",
            "/v1/status",
            Kind.READ,
            Empty.getDefaultInstance(),
            Status.getDefaultInstance(),
            "Controllers, shards, totals and alarms");

    public static final Endpoint<Empty, Leaders> LEADERS = new Endpoint<>(
            "GET",
            "/v1/leaders",
            Kind.LOCATE,
            Empty.getDefaultInstance(),
            Leaders.getDefaultInstance(),
            "Each shard's leader, from this controller's memory");

    public static final Endpoint<RestartRequest, RestartVerdict> SAFE_TO_RESTART = new Endpoint<>(
            "GET",
            "/v1/safe-to-restart/{role}/{which}",
            Kind.READ,
            RestartRequest.getDefaultInstance(),
            RestartVerdict.getDefaultInstance(),
            "Whether a controller, or an agent or the forwarder of some sites, can be restarted now");

    public static final Endpoint<SitesRequest, SiteList> SITES = new Endpoint<>(
            "GET",
            "/v1/sites",
            Kind.READ,
            SitesRequest.getDefaultInstance(),
            SiteList.getDefaultInstance(),
            "Sites, worst first");

    public static final Endpoint<SiteRequest, Site> SITE = new Endpoint<>(
            "GET",
            "/v1/sites/{site}",
            Kind.READ,
            SiteRequest.getDefaultInstance(),
            Site.getDefaultInstance(),
            "A site's budget, groups, scores, counters and recent load");

    public static final Endpoint<SiteRequest, SiteSnapshot> LEDGER = new Endpoint<>(
            "GET",
            "/v1/sites/{site}/ledger",
            Kind.READ,
            SiteRequest.getDefaultInstance(),
            SiteSnapshot.getDefaultInstance(),
            "A site's whole committed ledger, from its leader");

    public static final Endpoint<ViewerRequest, Viewer> VIEWER = new Endpoint<>(
            "GET",
            "/v1/viewers/{viewer}",
            Kind.LOOK_UP,
            ViewerRequest.getDefaultInstance(),
            Viewer.getDefaultInstance(),
            "A viewer's tier, and its recent moves with their causes");

    public static final Endpoint<BudgetRequest, BudgetAnswer> BUDGETS = new Endpoint<>(
            "POST",
            "/v1/budgets",
            Kind.BUDGET,
            BudgetRequest.getDefaultInstance(),
            BudgetAnswer.getDefaultInstance(),
            "Declares or withdraws budgets of sites and regions");

    public static final Endpoint<BudgetListRequest, BudgetList> BUDGET_LIST = new Endpoint<>(
            "GET",
            "/v1/budgets",
            Kind.READ,
            BudgetListRequest.getDefaultInstance(),
            BudgetList.getDefaultInstance(),
            "The budgets that stand, and those that are due");

    public static final Endpoint<ReadingsRequest, BudgetAnswer> READINGS = new Endpoint<>(
            "POST",
            "/v1/link-readings",
            Kind.READING,
            ReadingsRequest.getDefaultInstance(),
            BudgetAnswer.getDefaultInstance(),
            "Pushes measured uplink capacities");

    public static final Endpoint<WhatIfRequest, Impact> WHAT_IF = new Endpoint<>(
            "POST",
            "/v1/whatif",
            Kind.STUDY,
            WhatIfRequest.getDefaultInstance(),
            Impact.getDefaultInstance(),
            "Replans the live audience for other budgets, with no effect");

    public static final Endpoint<ConfigRequest, NetworkConfig> CONFIG = new Endpoint<>(
            "GET",
            "/v1/config",
            Kind.READ,
            ConfigRequest.getDefaultInstance(),
            NetworkConfig.getDefaultInstance(),
            "The network's configuration");

    public static final Endpoint<Empty, ConfigHistory> CONFIG_HISTORY = new Endpoint<>(
            "GET",
            "/v1/config/versions",
            Kind.READ,
            Empty.getDefaultInstance(),
            ConfigHistory.getDefaultInstance(),
            "The versions that can be rolled back to");

    public static final Endpoint<ConfigChange, ConfigPreview> CONFIG_PREVIEW = new Endpoint<>(
            "POST",
            "/v1/config/preview",
            Kind.STUDY,
            ConfigChange.getDefaultInstance(),
            ConfigPreview.getDefaultInstance(),
            "What a change would alter, and whom it would move or park");

    public static final Endpoint<ConfigChange, ConfigVersion> CONFIG_APPLY = new Endpoint<>(
            "PUT",
            "/v1/config",
            Kind.CHANGE,
            ConfigChange.getDefaultInstance(),
            ConfigVersion.getDefaultInstance(),
            "Applies a configuration, or rolls back, as a new version");

    public static final Endpoint<TicketRequest, IssuedTicket> TICKET = new Endpoint<>(
            "POST",
            "/v1/tickets",
            Kind.TICKET,
            TicketRequest.getDefaultInstance(),
            IssuedTicket.getDefaultInstance(),
            "Issues a viewer's ticket");

    public static final Endpoint<TicketBatch, IssuedTickets> TICKET_BATCH = new Endpoint<>(
            "POST",
            "/v1/tickets/batch",
            Kind.TICKET_BATCH,
            TicketBatch.getDefaultInstance(),
            IssuedTickets.getDefaultInstance(),
            "Issues up to 10,000 tickets, or none");
    public static final Endpoint<SiteRequest, PriorityOverrideList> PRIORITIES = new Endpoint<>(
            "GET",
            "/v1/sites/{site}/priorities",
            Kind.READ,
            SiteRequest.getDefaultInstance(),
            PriorityOverrideList.getDefaultInstance(),
            "The viewers whose tickets are overridden");
    public static final Endpoint<PriorityOverride, PriorityOutcome> PRIORITY_SET = new Endpoint<>(
            "PUT",
            "/v1/sites/{site}/priorities/{viewer}",
            Kind.PRIORITY,
            PriorityOverride.getDefaultInstance(),
            PriorityOutcome.getDefaultInstance(),
            "Overrides the priority in a viewer's tickets, revokes them, or also ends its session");
    public static final Endpoint<ViewerRequest, PriorityOutcome> PRIORITY_CLEAR = new Endpoint<>(
            "DELETE",
            "/v1/sites/{site}/priorities/{viewer}",
            Kind.PRIORITY,
            ViewerRequest.getDefaultInstance(),
            PriorityOutcome.getDefaultInstance(),
            "Lets a viewer's tickets count again");
    public static final Endpoint<Empty, TicketKeyList> TICKET_KEYS = new Endpoint<>(
            "GET",
            "/v1/ticket-keys",
            Kind.READ,
            Empty.getDefaultInstance(),
            TicketKeyList.getDefaultInstance(),
            "The ids of the keys whose tickets are accepted");

    public static final Endpoint<Empty, TicketKeyList> TICKET_KEY_ADD = new Endpoint<>(
            "POST",
            "/v1/ticket-keys",
            Kind.CHANGE,
            Empty.getDefaultInstance(),
            TicketKeyList.getDefaultInstance(),
            "Makes a key for new tickets; older keys stay valid");

    public static final Endpoint<TicketKeyId, TicketKeyList> TICKET_KEY_RETIRE = new Endpoint<>(
            "DELETE",
            "/v1/ticket-keys/{id}",
            Kind.CHANGE,
            TicketKeyId.getDefaultInstance(),
            TicketKeyList.getDefaultInstance(),
            "Stops accepting an older key's tickets");

    public static final Endpoint<Empty, TicketKeyList> RETIRED_KEYS_TRUST = new Endpoint<>(
            "POST",
            "/v1/retired-keys/trust",
            Kind.CHANGE,
            Empty.getDefaultInstance(),
            TicketKeyList.getDefaultInstance(),
            "For a minute, believes what sites hand back under retired keys; their tickets stay void");

    public static final Endpoint<Empty, Token> CALLER = new Endpoint<>(
            "GET",
            "/v1/whoami",
            Kind.READ,
            Empty.getDefaultInstance(),
            Token.getDefaultInstance(),
            "The name and role of the caller's token");

    public static final Endpoint<Empty, TokenList> TOKENS = new Endpoint<>(
            "GET",
            "/v1/tokens",
            Kind.READ,
            Empty.getDefaultInstance(),
            TokenList.getDefaultInstance(),
            "The API's tokens, by name and role");

    public static final Endpoint<Token, Token> TOKEN_ADD = new Endpoint<>(
            "POST",
            "/v1/tokens",
            Kind.CHANGE,
            Token.getDefaultInstance(),
            Token.getDefaultInstance(),
            "Makes a token, and shows it this once");

    public static final Endpoint<TokenName, TokenList> TOKEN_REVOKE = new Endpoint<>(
            "DELETE",
            "/v1/tokens/{name}",
            Kind.CHANGE,
            TokenName.getDefaultInstance(),
            TokenList.getDefaultInstance(),
            "Revokes a token");

    public static final Endpoint<Empty, RevocationList> REVOCATIONS = new Endpoint<>(
            "GET",
            "/v1/revocations",
            Kind.READ,
            Empty.getDefaultInstance(),
            RevocationList.getDefaultInstance(),
            "The nodes whose earlier certificates are revoked");
    public static final Endpoint<SignedRevocation, RevocationList> REVOCATION_ADD = new Endpoint<>(
            "POST",
            "/v1/revocations",
            Kind.CHANGE,
            SignedRevocation.getDefaultInstance(),
            RevocationList.getDefaultInstance(),
            "Revokes a node's certificates, on the authority's signature");
    public static final Endpoint<Empty, AuditTrail> AUDIT = new Endpoint<>(
            "GET",
            "/v1/audit",
            Kind.READ,
            Empty.getDefaultInstance(),
            AuditTrail.getDefaultInstance(),
            "Who changed what");

    public static final Endpoint<ControllerAddresses, Empty> CONTROLLER_ADD = new Endpoint<>(
            "POST",
            "/v1/controllers",
            Kind.CHANGE,
            ControllerAddresses.getDefaultInstance(),
            Empty.getDefaultInstance(),
            "Lists a new controller; shards move to it once it runs");

    public static final Endpoint<DrainRequest, Empty> CONTROLLER_DRAIN = new Endpoint<>(
            "POST",
            "/v1/controllers/{id}/drain",
            Kind.CHANGE,
            DrainRequest.getDefaultInstance(),
            Empty.getDefaultInstance(),
            "Starts moving a controller's shards elsewhere");

    public static final Endpoint<ControllerId, Empty> CONTROLLER_GONE = new Endpoint<>(
            "POST",
            "/v1/controllers/{id}/gone",
            Kind.CHANGE,
            ControllerId.getDefaultInstance(),
            Empty.getDefaultInstance(),
            "Declares a controller lost for good, so that restarts no longer wait for it");

    public static final Endpoint<Empty, Empty> RECOVER = new Endpoint<>(
            "POST",
            "/v1/recover",
            Kind.CHANGE,
            Empty.getDefaultInstance(),
            Empty.getDefaultInstance(),
            "Starts the shards that have lost two copies from the third, giving up what it lacks");

    public static final Endpoint<ControllerId, Empty> CONTROLLER_REMOVE = new Endpoint<>(
            "DELETE",
            "/v1/controllers/{id}",
            Kind.CHANGE,
            ControllerId.getDefaultInstance(),
            Empty.getDefaultInstance(),
            "Forgets a controller that holds no shard");

    public static final Endpoint<BackupRequest, Backup> BACKUP = new Endpoint<>(
            "GET",
            "/v1/backup",
            Kind.CHANGE,
            BackupRequest.getDefaultInstance(),
            Backup.getDefaultInstance(),
            "All that a restore needs, secrets included");

    public static final Endpoint<Empty, DisabledTiers> DISABLED_TIERS = new Endpoint<>(
            "GET",
            "/v1/disabled-tiers",
            Kind.READ,
            Empty.getDefaultInstance(),
            DisabledTiers.getDefaultInstance(),
            "The tiers that are out of service");

    public static final Endpoint<TierDisabling, DisabledTiers> TIER_DISABLE = new Endpoint<>(
            "PUT",
            "/v1/disabled-tiers/{channel}/{kbps}",
            Kind.CHANGE,
            TierDisabling.getDefaultInstance(),
            DisabledTiers.getDefaultInstance(),
            "Takes a tier out of service at every site");

    public static final Endpoint<TierRequest, DisabledTiers> TIER_ENABLE = new Endpoint<>(
            "DELETE",
            "/v1/disabled-tiers/{channel}/{kbps}",
            Kind.CHANGE,
            TierRequest.getDefaultInstance(),
            DisabledTiers.getDefaultInstance(),
            "Puts a tier back into service");

    private Endpoints() {}

    /** Whether a revoked token could keep hold of the cluster through this call, with its master keys or its other tokens. */
    public static boolean outlastsRevocation(Endpoint<?, ?> call) {
        return call.equals(BACKUP)
                || call.equals(TOKEN_ADD)
                || call.equals(TOKEN_REVOKE)
                || call.equals(RETIRED_KEYS_TRUST);
    }

    /** Whether it takes this call to make a new profile. After a loss of history, a key does for that in place of a token. */
    public static boolean regainsAccess(Endpoint<?, ?> call) {
        return call.equals(TOKEN_ADD) || call.equals(REVOCATIONS);
    }
}
