# An override on a removed channel was asked for every 2 s

**Found by** the model tester `site`, by reading.

**Cause.** The agent applies a new priority by asking for the viewer's own channel again. For a viewer that is parked on a removed channel that is always refused, and each refusal took a record.

**Fix.** The agent does not ask while its catalog has no tier of that channel for that device. It asks as soon as there is one, and any request of the viewer's own carries the override.

**Cost.** None. Such a viewer kept its old priority meanwhile before, too.

**Test.** `PriorityChangeTest.anOverrideIsNotAskedForUntilTheViewersChannelIsBack`. A script on real processes saw no refusals either before or after, so it showed nothing.
