# A retry got another reason from the next agent

**Found by** the project's own records, and shown on real processes by the model tester `record`.

**How it showed.** A join was refused for `BUDGET`. After a restart of the agent, its retry was refused for `AGENT_CHANGED`.

**Cause.** A refusal was in its record, but not in the ledger, which is all that a new agent reads.

**Fix.** The ledger keeps each viewer's last refusal for 260 s, for up to 1,024 viewers (`RecentRefusals`), as it [keeps leaves](remembering-leaves.md). Any agent answers a retry from that.
A refusal that reaches an agent only inside a snapshot now keeps its reason too. 0.4.0 ignores the snapshot's new field, and a snapshot without it gives the old answer.

The forwarder's note was rejected as a home for them. It is written after the answer has gone, and whole, which in a shortage would be up to 64 KiB for each refusal.

**What stays, and why.**

- A refusal that the agent makes by itself still comes back as `AGENT_CHANGED`, with the same outcome. `CUT_OFF`, `FORWARDER_DOWN` and `OVERLOAD` are given just when nothing can be saved in time, and an agent must answer within 2 s.
- A join is refused once its ended session has left no trace. To the agent it is then the same datagram as a join that never arrived, and memory of ended sessions must end somewhere.
  Answering `PENDING` to both would leave a web player of 0.4.0 repeating its call for ever.

**Tests.** `DatagramsTest.aRetryGetsTheSameRefusalFromTheNextAgent`. `aRetryGetsTheSameRefusalThatACutOffAgentGave` and `anAdmittedJoinIsNotRefusedLongAfterItsSessionHasEnded` are expected to fail.

**Cost.** Up to 60 KB in a site's snapshot during a shortage.
