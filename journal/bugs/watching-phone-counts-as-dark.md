# A watching phone whose ticket named a port was called dark

**Found by** the `players` tester, a model, with `watching-phone-counts-as-dark.py`.

**How it showed.** The critical alarm `no_port` stood while the phone got its whole stream.

**Cause.** One of two clauses in `PortGuard.dark` knew of relays.

**Fix.** Both do.

**Test.** `SiteConcernsTest.aViewerBehindARelayNeedsNoPort`.
