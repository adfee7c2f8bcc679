/** When viewers may be raised. Start at {@code SiteHolds}. */
package tv.tiercast.core.plan.hold;
