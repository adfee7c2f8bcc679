# The example viewers left an unsettled join behind

**Found by** the model tester `clients`, as a lead from the code.

**How it showed.** `tiercast watch` and the Python example ended without a leave if the join was not settled in 10 s, or at Ctrl-C before its answer. A later admission then held its room for 260 s.

**Cause.** Both armed their leave only after the admission.

**Fix.** Both now leave then too. The Java client keeps one request open at a time, so `watch` sends that leave from a second `Viewer` with the same ticket, and the agent queues it behind the join.
Letting `Viewer.leave` overtake an open join was rejected: the join's future could then be given no true answer.

**Tests.** `ViewersIT.watchCallsOffAJoinThatIsNotSettled`, and `test_it_leaves_after_a_join_that_was_not_settled` in `cli/src/test/players/test_viewer.py`.

**Cost.** Such a failure takes up to 2 s longer.
