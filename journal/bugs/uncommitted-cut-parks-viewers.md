# With one link between controllers down, a cut moved viewers and was never committed

**Found by** the `core` tester, a model.

**How it showed.** The link between a site's leader and one follower was down, and a cut went to that follower. The site fell back and parked a viewer, the old budget returned 40 ms later, and the answer was `unknown`.

**Cause.** A declaration went straight from its controller to each replica, and no further. The third replica had a quorum, so it told the site, but the leader never heard of the cut.

**Fix.** The declaration names the replicas with which its controller is out of touch. A replica whose leader is among them passes it on. Only the leader answers `pending`, so the answer comes back the same way.

Passing on every declaration would need no list, but would give the leader three copies of each cut in a storm, and it tells the site of each. Passing on only repeats would come 200 ms late, after the fallback had been undone.

**Test.** `DeclarationTest.reachesALeaderThatItsControllerCannotReach`.

**Cost.** There is none while all links are up. A cut that is sent in the 30 ms before a dead link is noticed still reaches the leader only with its repeat, 200 ms later.
