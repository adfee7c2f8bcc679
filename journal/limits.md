# Limits that have no fix

**The problem.** The known issues mixed open bugs with cases in which no design can do better. Each had a test that was expected to fail, and such a test passes however badly the product fails. So nothing held the harm to what the list said.

**The decision.** A case is a limit if two histories need different answers and look the same to every node, or if a fix was built and cost more. It gets a sentence on its page of the manual, and one in the promises if it loses data or narrows one.
Its test now shows how far the harm goes, or what ends it. Keeping the expected failures beside those was the other option, but they would show nothing more.

| Limit | Why it has no fix | What the test holds |
|---|---|---|
| A lost fallback | Every copy is gone. [Committing first](bugs/fallback-lost.md) left a site 6 s above its link. | The viewer keeps a group, and is told which once it speaks. |
| Two old disks | No byte that survives differs from a history without the write. | One old disk loses nothing, and a damaged last write is never read. |
| A recovery or a restore | The same. | What a site heard stays, and the rest can be repeated. |
| A forwarder's old disk | It was no limit, and is [mended](bugs/old-forwarder-disk-overspends.md) except at a cut-off site. | There is no excess while the agent is away. |
| A call without a `sequence` | A late copy is the same as a new call, and calls that overlap may take either order. | With numbers, both come out right. |
| A viewer behind a NAT | Only the viewer can open it. | It keeps its session, and an agent at the old address redirects it. |
| `max_groups` lowers an equal | It follows from the objective. Forbidding it cost 0.9% of viewers their goal. | No higher priority is lowered so. |
| A retry under a new agent | An agent that is cut off saves nothing, and memory is finite. | A refusal stays one, and has no effect. |
| A CMCD player on a narrow link | One that catches up sends the same calls. [A fix](bugs/narrow-link-starves-a-cmcd-player.md) lowered healthy players. | It is lowered below 500 ms of buffer. |
| Endless scene cuts | They cannot be foretold. | The swap comes after 4.4 s. |
| Open groups and gradual refresh | Those pictures need both streams. | Only the leaning B-frames are lost, and only one refresh is wrong. |
| A revocation that has not arrived | No message has reached the profile or the forwarder. | It holds from when one does. |
| A flood from many addresses | Strangers look alike until a token comes. | A caller that has shown one is kept. |
| Two deaths in a shard's move | Two of four voters are no majority. | One returns, and the other is declared gone. |
| A dead monitor's reading | It is a declared budget, and lifting it could overrun the link. | It pages while it parks anyone. |

The last needed no change of the product, since any parked viewer pages, but no test had shown that.
The new test of a shard's move showed that the manual was too kind. It said that one replica's return is enough, but a restarted controller distrusts its disk, and so waits for the other too.

A site that loses its memory has [an argument of its own](what-no-opening-can-know.md), which a second reader did not accept as proof.
