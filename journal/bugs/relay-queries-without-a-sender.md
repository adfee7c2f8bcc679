# A snooping switch learnt no router port from the relay's queries

**Found by** a model that read the release against outside specifications (SP3). It was only read, and no such switch was tried.

**Cause.** Queries came from 0.0.0.0. By RFC 4541 a switch learns no router port from those, and sends joins only to router ports.

**Fix.** Each general query goes out twice: from the address that the streams have, and from 0.0.0.0 as before. The first alone would do for switches, but a box that filters by its route back would drop it, though it takes a stream from a named source.

**Cost.** A querier on the line with a higher address now falls silent, as IGMP intends.

**Test.** `BridgeLinesIT`, with the story `aGeneralQueryComesWithASenderAndWithout`.
