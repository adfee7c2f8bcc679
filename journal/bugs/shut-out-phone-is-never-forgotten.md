# A phone whose leave the agent no longer takes is never forgotten

**Found by** the tester `players`, a model, as a lead from reading the code. It was shown only in the simulator.

**Cause.** `Phone.tend` heeded `isShutOut` only while it had a stream. If the ticket's key was retired before the leave got through, the leave stayed open. The phone kept one of the relay's 1,000 places, and its ticket still got the list of channels.

**Fix.** A phone without a stream closes its viewer too when that is shut out. A session that is left then ends by silence.

**Test.** `PhonesTest.aPhoneWhoseLeaveTheAgentNoLongerTakesIsForgotten` failed without the fix.

**Other leads of that tester, which were not followed.** `Phones.newHls` numbers segments by the monotonic clock, so a real reboot may take a playlist's sequence backwards. A relay that resumes from old notes asks once for the channel of a phone that may have gone, and leaves 15 s later.
