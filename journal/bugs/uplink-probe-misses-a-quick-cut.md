# The lab's uplink probe could miss a quick cut

**Found by** a full CI run, one of three that day.

**How it showed.** The video demo broke no promise, and its cut was fitted in 28 ms. But `last_packet_ms` was 0, and `VideoIT` demands more.

**Likely cause.** `UplinkProbe` read nothing between cuts, so its socket was full, and the kernel dropped every packet until the probe woke. The closed groups could have ended by then. This is from reading, and I did not reproduce it.

**A fix that failed.** I took the packets to come a frame apart, and loosened the test for quick cuts. A second reader, a model, showed that they are spread evenly, so the test stays as it was.

**Fix.** The probe reads all the time, which costs the lab a system call for each packet. If the failure returns, look for a cut whose set of closed groups is empty.

**Test.** Only `VideoIT`, which rarely shows it.
