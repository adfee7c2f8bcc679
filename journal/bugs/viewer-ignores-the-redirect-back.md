# A viewer that followed its agent's name away from the owner never came back

**Found by** reading, as a lead. It was confirmed by unit tests, and not on a real cluster.

**How it showed.** The agent's name moves to a machine that is neither the owner nor a named standby, and the viewer then loses 2 s of datagrams. The Java and Python clients moved there. That agent sent them back, they ignored it, and their reports and requests reached nobody.

**Cause.** A viewer follows only a Redirect of a higher epoch, so that a replaced agent cannot call it back. The rule assumes that the viewer is with the owner of the epoch that it knows. A move to a stand-in was the one known exception, and following a name is another.

**Fix.** Both moves set the same flag, now called `mayHaveLeftOwner`, which allows one Redirect of an equal epoch. A lower epoch is still ignored. If the owner has really gone, the viewer still knows the machine that it left, and checks in there.

**Tests.** `ViewerTest.aViewerThatFollowedTheNameAwayFromTheOwnerFollowsTheRedirectBack`, and `test_it_follows_the_redirect_back_after_following_the_name_away_from_the_owner` in `test_viewer.py`. Both failed before. The scripted agents' Welcomes had no epoch, which is why no test could show this.
