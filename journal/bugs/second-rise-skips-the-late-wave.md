# A second rise reached lower priorities without their extra wait

**Found by** the model tester `record3`, as a lead from reading. A unit test confirmed it, and later real processes did.

**How it showed.** A budget rose twice, 2.5 s apart. On 0.4.0, a `standard` viewer had all of the second rise 2.7 s after it, where the manual says 5 s.

**Cause.** `UplinkDamper` kept a queue of rises for the early wave, but only one time for the late wave. At that time it handed on all that the early wave had.

**Fix.** The late wave has its own `PendingRises`, which follows what the early wave may spend, 3 s behind. On real processes the viewer now rises 5.2 s after each rise. Putting the one late wave off at each rise would have held the first rise beyond its promised time, for good on a budget that keeps climbing.

**What is saved.** The last late rise is always to the early wave's amount, so one waiting rise is saved exactly as 0.4.0 saves it. Only further rises use the two added fields of `UplinkHold`. A controller of 0.4.0 ignores them, and makes one wave as it used to.

**A second fault,** found by reading while the queue was being reused. When a shortage ends, the whole budget is granted at once, but smaller rises stayed in the queue. One that fell due in a new shortage lowered what the higher priorities might spend, below what the lower ones had. `follow` now drops the rises that are already granted.

**Cost.** A lower priority may move once for each rise, where it used to skip a step. Past 16 waiting rises, the two closest are still merged at the earlier time.

**Tests.** `LateWaveTest` covers the times, a takeover, the form that 0.4.0 saves, a fall and the second fault. Six of its nine cases failed before. The tests of `core` and `lab` and 150 fresh simulation seeds passed.
