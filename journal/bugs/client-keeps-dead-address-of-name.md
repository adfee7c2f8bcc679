# Viewers kept reporting to the old address of their agent's name

**Found by** the `clients` tester, a model.

**How it showed.** A site's only agent was replaced under the same name at another address. After 60 s none of four viewers had heard of a move.

**Cause.** A name was looked up again only while a Hello or request was open, and reports get no reply.

**Fix.** The Java viewer looks a name up every 10 s, on a loop of its own, and the Python example every 20 s. No Hello is needed, since the new agent asks for one when the first report comes.

**Test.** `ViewerTest.aViewerThatOnlyReportsFollowsItsAgentsNameToANewAddress`.

**Cost.** One more thread for a viewer whose agent has a name.
