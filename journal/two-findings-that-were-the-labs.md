# Two findings that were the lab's

**111 late raises on real processes** (`random_faults.py --seed 12`, on a heavily loaded machine). The first guess was that the checker ends an outage too early. Its rule was right, and its input was wrong.
The history had controller 0 killed at 104.97 s and back at 105.17. The other controllers' logs first show it again at 109.6, just after controller 1 had died, so the shards rightly waited for controller 1.
The lab probes a controller's port to see that it is back, and had reached the killed process, whose port was still open. With that one time corrected to 109 s, the same history has no finding.
Three other restarts in that run were recorded as taking exactly 0.2 s too.

**`budget` findings after a simulated cut-off of half the sites.** The simulated network parts whole machines, and sites are dealt alternately over two hosts, so all were cut off while the history named half.
With 8 sites, cutting off 0-3 gave four such findings, on sites 4-7; cutting off 0, 2, 4 and 6, or all, gave none. The drawn plots always cut off whole hosts, and the simulation now refuses anything else.
