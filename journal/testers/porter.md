# Finds of porter (9503e04d)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. Outputs are in `out/`.

## porter-1: `cluster remove` exits 0 and removes nothing, on the word of a controller without a quorum (new in 14a7caa0)

- **Harm:** wrong answer, minor. "The cluster has no controller 3, so there is nothing to remove", exit 0, while 3 is a member. The usual "may be out of date" warning follows on stderr, but a job sees success and may switch the machine off. The profile loses controller 3 too. Before the commit an unlisted id gave exit 2.
- **Promise:** S1, R11.
- **Takes:** a controller is cut off from its peers while another is added, and is the only one that the operator reaches. With all three in reach the command was right (1 run).
- **Cause:** `MembershipCommand.remove` takes `!isListed(status, id)` as final though the status is marked stale. `hasReplaced` does not look at the mark either (from reading). Fix: take these short cuts only if `!Staleness.isMarked(status)`, and fail otherwise.
- **Script:** `removal-succeeds-on-stale-word.py`. The control passes.
