# A download lowered the TV

Sixteen downloads in a line's broadband queue sent a premium box from 1080p to 360p, though TV's queue dropped nothing, and `why` blamed the line. A model that played an operator's engineer found it. The relay took the share that the port's top qdisc dropped, of all traffic, as each box's loss.

| Option | Verdict |
|---|---|
| Follow the filters to TV's class | Not built. Marks and BPF programs cannot be evaluated. |
| Take the class whose volume is nearest to TV's | Not built. It guesses, and `fq_codel` and `cake` keep no lasting count for a flow. |
| Transmit timestamps | Not built. There is one for each batch, and a shaper drops parts of batches. |
| **Watch the stream leave the port** | Chosen. A packet socket sees what has got through any queue. What was taken, has not left and no longer waits is lost. |

`StreamDrops` watches only while the port's qdiscs drop something, and for a minute after, so a sound line costs nothing more. The price is that a narrow line is noticed up to a second later.

The new story in `BridgeLinesIT` found a second fault. A `tbf` below an `htb` drops parts of batches, and its parent never counts those, so a box behind such a shaper had no loss at all. The drops of all of a port's qdiscs now start the watch.
