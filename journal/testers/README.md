# The last testers' reports

Each file is one tester's report as that model wrote it, with its paths. Their scripts are not kept here. Every find has its own file in [bugs](../bugs/README.md), which says what became of it, so read these for what was covered, for their judgement of changed tests, and for the leads that nobody followed.

[congestion-and-leaves](congestion-and-leaves.md) tried the inferred reading and the upstream IGMP host on real packets.

[swamped-controllers](swamped-controllers.md) tried the agents' back-off and resting standbys behind a slow line. Its finds were [mended before that change landed](../a-swamped-controller.md#a-longer-path-is-no-queue).
[swamped-controllers](swamped-controllers.md) tried the agents' back-off and resting standbys behind a slow line.

[real-time-for-the-log](real-time-for-the-log.md) tried three controllers with real-time shards on six crowded cores.
