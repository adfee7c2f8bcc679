# The lab lost sight of its box

**Found by** CI, in `VideoIT`, just after a relay had begun to learn its agents from the forwarder. It is a fault of the lab.

**How it showed.** The checker reported that a box was admitted with no request, and raised with no report.

**Cause.** The lab records a box by standing between the relay and the agents, and answers nothing until the history begins. The relay now knew the agents' real addresses, found its given one silent, and went to them. For a user that is the right thing to do.

**Fix.** The lab's network drops a box's datagrams unless they come from or go to the witness. The checker is unchanged.

**A fix that we rejected.** The relay could ignore the forwarder whenever `--agent` is given. That would bring its bug back for every relay whose agent is on another machine.

**Test.** `VideoIT`.
