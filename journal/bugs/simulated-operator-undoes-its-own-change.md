# The restore mix says that the catalog is lost, after its own operator has replaced it

**Found by** fresh seeds of the `restore` mix: 11000271 and 11000425, two of 600. Both fail on d40a3339 too.

**How it shows.** "The settings have lost the catalog", with every promise kept.

**Cause.** It is the simulation's. After a loss its operator repeats the last apply, and tries until the cluster answers. `Chores` fixed the network when the chore began. A `CONFIG_CHANGE` in that time made a second chore, and if that got through first, the first one's retry applied the older network over it.
The last settings showed this: two applies in a row, and in 11000271 the wanted ladder was in the first, and the older ladder in the second. In 11000425 only the policy differed. The controllers had lost nothing.

**A wrong guess.** The check compares lists in order, and a join may reorder channels. The order was right.

**Fix.** Each try sends the newest network. The check is unchanged, and both seeds pass.

**Test.** `RestoreTest.theOperatorsRetryOfAnEarlierNetworkDoesNotUndoALaterOne` changes the policy just after the restored controllers start. Five of its six plots failed in this way before.
