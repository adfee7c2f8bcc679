# One join that a switch refuses blocks its site (open)

**Found by** the `players` tester, a model (players-5).

**How it showed.** A driver answered `table full` to one join. That join was never refused, and the site's later cuts and joins stayed pending.

**Cause.** The join is stored before the switch is asked. Every later order repeats the whole table with that join in it, and confirmations go out in order.

**Fix.** None was built, for lack of time. Ordering the table without the new groups would bring cuts to the switch, but could confirm none, since that would confirm the join before them. Confirming it anyway would tell a viewer of a group that it does not get. A fix needs the forwarder to name the refused groups to the owner, the owner to park or refuse their viewers in a record, and both records to be confirmed together.

**Test.** `DrivenPlaneTest.aJoinThatTheSwitchRefusesHoldsUpNoOtherMove` is an expected failure.

**Cost.** None.
