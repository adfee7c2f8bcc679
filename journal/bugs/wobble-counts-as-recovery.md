# A tick of 10 kbit/s counted as a recovery

**Found by** the model tester `tester-record`.

**How it showed.** A link decayed in three steps, and on each its reading ticked up by 10 kbit/s. When it recovered for the first time, critical viewers waited 120 s, where 2 s are promised.

**Cause.** Any rise that lasted after a cut was a recovery, and the next cut then lengthened the hold.

**Fix.** A cut lengthens the hold only if the load had risen above the budget of the cut before it. The tester also proposed a least rise of a tenth. A link that climbs in small steps and then falls would never have earned a longer hold under that.

**Test.** `UplinkDampingTest.aTickOfTheReadingThatRaisesNobodyIsNoRecovery`.

**Cost.** The ledger's holds have one more number. Without it, as from 0.4.0, the next cut is judged as before.
