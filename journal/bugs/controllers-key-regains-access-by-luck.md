# `access grant` with a controller's key fails at random

**Found by** the tester `warden`, a model, as warden-2, in the fix for the lock-out after a restore.

**How it showed.** Five of six grants from a controller's key folder failed with "the token is not one of this cluster's". With the authority's key and the read-only token, every grant got 403.

**Cause.** Only that controller takes its own key, and the command gave up at the first 401 from any other. The key also stood in only for a token that was unknown, and not for one that was too weak.

**Fix.** A command that signs with a node's key goes on to the next controller after a 401, and a key stands in after a 403 too. Letting every controller take every controller's key would have needed certificates and their revocation in the permit.

**Test.** `RestoredClusterTest.eachControllersKeyDoesSoAndSoDoesAKeyBesideAWeakToken`, seen failing at its first half.

**Cost.** None. A weak token beside a controller's key still works only if that controller is the one that answers; a token that is wrong outright always does.
