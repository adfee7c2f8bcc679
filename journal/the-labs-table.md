# The lab's table

## The problem

The first table of where the time goes was made by five scripts of a model's, from samples that had to be fetched and lined up by hand. It measured the limit from three of 60 machines, in one run of three.
On virtual machines the limit changes from second to second and from machine to machine, so a figure from another run or machine says little.

## The design

| Part | Choice | What lost, and why |
|---|---|---|
| The limit | The lab's own process on each site machine sends 120 bytes by UDP to the lab's process on each controller's machine, which syncs them and answers. The second answer stops the clock. | A probe that waits for each answer, as the script's did, takes one sample of a long stall. This one sends five a second whatever happens. |
| Its rate | 300 records a second at 60 machines, with one sync for all that have gathered | The script's 20 a second from each machine would have doubled a controller's syncs. Even so, the probes and the sampling take 0.06 cores of a controller's machine. |
| Spans | Each part keeps histograms of two digits for every second, and the runner groups the seconds by what the scenario does in them. | Spans that are given on the command line cannot be known to a host that judges its own part, and twelve storms would make 24 rows. |
| Machines | `/proc/stat` for the cores that the run may use, and each thread's `schedstat`, once a second | A profiler slowed two of the three machines that then finished last. |
| Why the last was last | Thresholds on measurements: a tenth stolen, 85% busy, 1.5 times the median's work, a fault, or the same troubles at a controller | |

## What it cannot say

- A second is too coarse for a cut of 100 ms, so a cut's machines are described by the second that holds it.
- The time to delivery is not split between the lane, the controllers and the forwarder. Only the nodes could do that. `synthetic` times the storing alone.
- On one machine the round trip is added to the probe's time, since the probe does not cross the lab's proxies. The proxies' own delay so counts against the product.
- The probe runs at ordinary priority, and the lanes at real-time priority, so on a full machine the limit reads too high.
- The row without starved machines leaves out a site machine's starved seconds. It cannot leave out a starved controller, or the backlog that a starved second leaves to the next.
