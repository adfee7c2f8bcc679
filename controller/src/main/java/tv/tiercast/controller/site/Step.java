package tv.tiercast.controller.site;

import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Proposal;

/** A proposal and its record decoded. A planner keeps those that it made, and decodes none of them. */
record Step(Proposal proposal, SiteRecord record) {}
