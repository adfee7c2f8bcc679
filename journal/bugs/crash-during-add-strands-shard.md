# A follower's crash at the start of a move stranded its shard

**Found by** the `replicas` tester, a model.

**How it showed.** A follower that was not the one leaving died just as a shard began to move. After 225 s the shard was still moving, with two live copies, and the newcomer was not ready.

**Cause.** A newcomer's start-up rule could do without the answer of the replica that it replaces, and of no other. It can give no pledge before it has started, and a move is undone only when the newcomer is down.

**Fix.** The newcomer may do without any one absent voter, if the other two have started and have not seen it promoted. A majority of four that includes the newcomer includes one of those two, so nothing was decided on its word.
The argument never depended on which voter is absent. I changed the model's rule in the same way, and its searches with a move still hold.

**Test.** `MembershipTest.aMoveIsFinishedThoughAReplicaThatStaysDiesAsItBegins`.

**Cost.** The move goes on to drop a healthy replica while another is down. The shard has two live copies before and after, and gets its third when the dead one returns or counts as lost.
