# A lower priority took the room of a viewer that had been lowered for loss

This is open, and not traced. A scenario wakes 80% of the boxes at 50 of 100 sites just as their links are halved. On real processes and 21 cores, four fresh seeds kept every promise, and a fifth, 81005, had one `priority` finding among 68,175 cases.

A `premium` viewer had been lowered twice for loss, from 9,000 to 2,500 kbit/s. About 17 s later a lower priority's request took 800 kbit/s, and the checker says that the viewer could have had 9,000 with that room.
The lab ran up to 555 ms late in that run. The end of the viewer's hold-down is the first suspect, since the agent and the checker time it apart.
