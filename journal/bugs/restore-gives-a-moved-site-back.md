# A restore gave a moved site back to its old forwarder

**Found by** the `oncall` tester, a model.

**How it showed.** A site had moved to a new agent and forwarder, and the old pair stood by. After a restore the old agent claimed first, and opened the site from its old table. A viewer that had joined since was told that it had expired.

**Cause.** An old table is harmless while the log has the rest. A restored log has nothing, and still went to the first claimant.

**Fix.** An agent that knows of an owner which never reached its forwarder no longer offers its table as the site's. Controllers that have lost history already grant no such claim. `--role take_over` overrules that.

**Test.** `MovedSiteTest.theOldAgentNoLongerOffersItsTableForTheSites`. The tester's script passes.

**Options that lost.** The epochs alone would also refuse a standby whose owner died between its grant and its fence. The owner's epoch in the backup would shut out a site whose forwarder has lost its disk.

**Cost.** If the new pair is gone too, the site stays unreported until the operator steps in.

## The old agent that has restarted

That first fix lived in the agent's memory, so it failed after a restart, and for a machine that was down during the move. The second is the usual reason for a move. Two things can know of one, and both now keep it.

- **The old forwarder's note.** An agent that is refused in favour of an owner elsewhere marks it, and the next owner there writes it over. `MovedSiteTest` restarts both old nodes.
- **The backup.** It names the epoch and address of each site's last *opener*. A grant alone would not do, since its agent may have died before its fence. Until the site reports, an older table gets no grant. That agent itself is exempt, and so is an empty table, which answers the objection above. A recovery goes by the surviving log. `OldForwardersTableTest` also takes a backup while the site is unreported.

Its former expected failure restored settings that named no site's owner, and used a stand-in for the agent. That is the limit below, so no fix could have passed it.

**An option that lost,** on paper: let the later table win whenever it returns. A machine that is switched on a week after the restore would then throw away that week.

**The limit.** The old pair was down from the move until the restore, and the backup is from before the move. Compare the history in which the pair was merely down, and no move was made. Controllers, agent and forwarder have the same files and messages in both until the new agent reports, and in the second they must open the site. So the manual asks for a backup after a move. Without one, the site has two tables that have both confirmed requests, and one side's are lost. I did not try to merge them.

**Cost.** About 25 bytes of backup for each site. A standby that has only an old disk's table waits for the owner, or for `--role take_over`.

**Open.** The `centre` tester, a model, showed that an empty replacement counts its epochs from 1 after a restore, so a second restore of that backup calls its table outdated (centre-6). Granting it a higher epoch would let an empty machine fence the true owner.
