# Findings that are still open

None of these is excused in a checker. Each is either a fault of the product or a mistake of the check, and most have not been told apart yet.

## The simulation

Seeds 1 to 40,000 at `bd7cd04`. `tiercast simulate --seed N` replays one for as long as the plots stay as they are.

| Kind | Seeds | What is known |
|---|---|---|
| `fresh`: a move up that no report supports | 12473, 12590 | Both go from 400 to 800 as `OWN_LINK`, so the ceiling came from the link filter. In 12590 it is 140 ms after a channel change. |
| Lowered although a better group is open | 2122 | The record gives the viewer no ceiling, so the planner had no link state for it. A request's own state is forgotten until the next digest lists the viewer; keeping it may be the cure. |
| A waiting viewer's room goes to a lower priority | 2782, 2821, 9723, 11904, 12709, 15551, 16554, 19928, 21419, 22112 | In 2821 one request keeps a group open at no cost, which ends the claim, and another in the same record then takes the room. The fuzzer's oracle allows that and the checker does not. |
| Room kept after a refusal goes to a lower priority | 6091, 18268, 18597 | Not read. |
| A refusal with room to spare; a late resumption | 9617; 1544 | Not read. One like the first came from a site whose measurements were stale for a moment, so that every lowered viewer claimed its goal. |
| Other findings of `priority` | 26778, 28236, 28916, 28978, 29540, 31791, 31943, 33208, 34021, 38846 | Not read. |

## The planner's fuzzer

Seeds 1,000,000 to 1,429,999 at `2ca821f`: 102.6 million records, 28 findings. Each ends its seed. The oracle has been tightened a little since.

| Kind | Count | Some seeds |
|---|---|---|
| A waiting viewer's room is taken | 9 | 1056785, 1071494, 1093724 |
| A lower priority rises first | 8 | 1023675, 1133077, 1150074 |
| Not raised in time | 4 | 1206213, 1214570, 1360638, 1391045 |
| Parked while all the lowest tiers fit | 4 | 1041031, 1125639, 1133521, 1401883 |
| Room kept after a refusal is taken | 3 | 1011471, 1220257, 1343613 |

The four parkings are fixed since. Devices on one channel shared no tier, and a resumption parked one viewer to resume two of the same priority. Seeds 0 to
59,999 after that fix have two findings, 28594 and 33440. Most of those that I read are records with several requests, or devices with different lowest tiers.

## Real processes

| Run | Findings |
|---|---|
| 284 random faults, seed 2027, at `219ad7e`, on a machine at twice its cores' load | 14 of `priority`. Four of the five shown are raises that came 11 to 12 s late at sites with room to spare. |
| 20 sites at 20% of need with a channel change every 10 s, at `bd7cd04` | 2 of `priority`. The same at 5% of need had none. |
| [Full peak](full-peak.md) and [one machine](faults-on-a-quiet-machine.md) | `priority` in many runs. |
| [Overload on two cores](agent-overload.md) | Tens of thousands of `priority`. |

The likely common cause is that an agent which is short of CPU thins or loses reports. The planner then takes a viewer's ceiling for its present tier, while the
checker knows that good reports were sent. If that is so, the cure is in the agent, which should keep the last resort of shedding for viewers that are at their goal.
