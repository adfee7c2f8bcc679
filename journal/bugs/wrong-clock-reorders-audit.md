# One wrong clock misdated and reordered the audit trail

**Found by** the tester `witness`, a model, as witness-4.

**How it showed.** The trail's last word on a viewer was "revoked", though it had been made critical afterwards through another controller.

**Cause.** Entries were dated by the machine's clock, and the trail is sorted by date.

**Fix.** [One agreed time](../one-agreed-time.md). An entry cannot be made without being given a time. Backups, takeovers, a site's series and the alarms that compare dates had the same mistake.

**Test.** `TicketDatesTest.theAuditTrailIsDatedByTheAgreedTime`, which fails with the machine's clock put back. The tester's script passes on real processes.
