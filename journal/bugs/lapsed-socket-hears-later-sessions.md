# A socket whose ticket has ended is told all that its viewer watches

**Found by** the `clients` tester, a model.

**How it showed.** Its own messages got 401, but it heard three of three channel changes of a later session. Eight such sockets kept the viewer out with 429.

**Cause.** Only incoming calls were checked.

**Fix.** Each message to a viewer first dismisses the visits whose tickets are not honoured, and so does a ninth visit. The socket stays open, so that its player can renew. See [one ticket governs](../one-ticket-governs.md), which also has the failed attempts and the costs.

**Test.** The two tests about sockets in `EndedTicketsTest`.
