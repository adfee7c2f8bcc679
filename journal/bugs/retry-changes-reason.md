# A retry got another reason from the next agent

**Found by** the project's own records, and shown on real processes by the model tester `record`.

**How it showed.** A join was refused for `BUDGET`. After a restart of the agent, its retry was refused for `AGENT_CHANGED`.

**Cause.** A refusal was in its record, but not in the ledger, which is all that a new agent reads.

**Fix.** The ledger keeps each viewer's last refusal for 260 s, for up to 1,024 viewers (`RecentRefusals`), as it [keeps leaves](../remembering-leaves.md). Any agent answers a retry from that.
A refusal that reaches an agent only inside a snapshot now keeps its reason too. 0.4.0 ignores the snapshot's new field, and a snapshot without it gives the old answer.

The forwarder's note was rejected as a home for them. It is written after the answer has gone, and whole, which in a shortage would be up to 64 KiB for each refusal.

**A second fix.** A player that still retries a join has made no later request, so its session can only have ended by expiry, or by another player's leave. `ExpiredViewers` already kept the last 100,000 viewers that expired, and now keeps a digest of each one's last admitted request.
Its retry is `ADMITTED` again, with the assignment that says that the session has ended. The old expected-failure test had failed for the wrong reason: the agent meets the first retry of so old a request with a call for a Hello, and the test waited in vain for an answer. It now retries twice.

**What stays, and why.**

- *A refusal that the agent makes by itself* comes back from the next agent as `AGENT_CHANGED`, with the same outcome. Take a lone agent that reaches neither a controller nor its forwarder. It must refuse a join within 2 s, and it has no disk.
  In one run it refuses, the answer is lost, and it is killed. In another the request is lost, and it is killed. Every surviving byte is the same, and so is the retry, so the next agent cannot give a reason that depends on which run it was, or on which obstacle stood.
  Saving such refusals at the forwarder would help only while that is in reach, and would make each refusal wait for a disk. A viewer that retries has by definition not seen the first reason.
- *A join whose session expired before this agent started*, or 100,000 expiries ago, is refused. With finite memory some admitted join is forgotten in the end, and its retry is then the same datagram as a join that never arrived. `ADMITTED` is false for the one, and `REFUSED` for the other.
  `PENDING` is true for both, but a web player that follows 0.4.0's manual would repeat its call for ever. The ledger could keep expiries and so move the limit past a restart, for up to 1.6 MB in each site's snapshot. That was not built.
  It takes a player that lost its answer, was silent for over 260 s, and still retries. It is true that it holds no channel when it is refused.

**Tests.** `DatagramsTest.aRetryGetsTheSameRefusalFromTheNextAgent` and `anAdmittedJoinIsNotRefusedLongAfterItsSessionHasEnded`. `aRetryGetsTheSameRefusalThatACutOffAgentGave` and `norByAnAgentThatStartedSince` are expected to fail.

**Cost.** Up to 60 KB in a site's snapshot during a shortage, and 2 MB more of an agent's memory for a site.

**How it ended.** What is left is [a limit](../limits.md), with a test of what does hold.
