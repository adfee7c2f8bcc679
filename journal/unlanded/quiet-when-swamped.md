# Agents that go quiet when a controller is swamped: not landed

[`quiet-when-swamped.patch`](quiet-when-swamped.patch) applies to `05cddcf18`. It is a model's work, and has four parts.

- Agents send less to [a swamped controller](../a-swamped-controller.md). That does not yet end the collapse.
- Standbys [rest](../a-records-way.md#a-standby-rests) again. Taking that out was a mistake, and probably made `restarts` slower.
- A queue that a fault has brought no longer makes a leader pass its shards on.
- A peer's silent links are replaced after 2 s again, and not after 10.

The whole has been compiled, and played with synthetic sites. It has not been linted, and most tests have not run on it. `IdleTrafficTest`'s new range needs a second reader.
`AgentFailoverTest` exceeds its second for one seed in nine, with or without it, so any change can turn that test red until the cause is traced.
[`slower-whole-repeats.patch`](slower-whole-repeats.patch) goes on top of it, and gained nothing.
