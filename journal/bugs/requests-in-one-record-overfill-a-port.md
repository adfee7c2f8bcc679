# Requests in one record overfill a port

**Found by** a model, in [seeds 700522 and 703217](findings-of-the-lines-mix.md) of the lines mix. One record of channel changes took a port of 20,000 kbit/s to 22,000, and one of 35,000 to 35,400.

**Cause.** A request was held to its lines only as it was seated, and the check of the finished draft left askers out. In 703217 a screen rode its mate's group, two others took the room that this freed, and the mate then left for a lowest tier that had no room. The fuzzer found a worse way at once. A screen that asks for its own channel took over a raise of the same draft, which nothing had checked yet. Also, a group that all its members had just left did not count as new. I did not find out which of these 700522 was. It passes on its own build with only these classes replaced.

**Wrong guess.** 703217 first looked like the checker's error, since the same requests in four records would be allowed. But one record can keep the port within its rate, so the checker stays as it is.

**Fix.** `LineLimits` checks the finished draft on every line of its requests. While one grows past its limit, the askers that open a group there go a tier lower, lowest priority first.

**Test.** `PortFuzzTest` plays crowds of channel changes under three values of `max_groups` and a tight budget. All four cases fail in their first seed without the fix. It was not played on real processes.

**Cost.** Each request's lines are added up once more. A request can get one tier less than it would alone, if a mate's lowest tier needs the room in the same record. The next survey divides the port by priority.
