# The Python example stood still while the name server was silent

The `player-fixes` tester, a model, found this regression with `python-example-stalls-without-name-server.py`.

**How it showed.** With a silent name server, the example sent and heard nothing for 10 s in every 20, and heard of a
move after 8.1 s.

**Cause.** The new periodic look-up of the agent's name blocked the example's only loop.

**Fix.** The look-up runs on a daemon thread. The loop takes its result, and drops it if a redirect has changed the name
meanwhile. The names in redirects and standby notices are still looked up in the loop, as in 0.4.0.

**Test.** `test_it_reports_while_the_name_server_is_silent` in `cli/src/test/players/test_viewer.py`, which `ViewersIT` runs.

**Cost.** One short-lived thread every 20 s.
