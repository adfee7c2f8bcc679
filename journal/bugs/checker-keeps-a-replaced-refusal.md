# The checker kept room for a refused request that had been replaced

**Found by** the simulation's seed 718489 (one of KR2).

**How it showed.** "Its request for channel 7 had failed under 10 s before, yet record 2209 gave room that had come free to viewer 5."

**Our wrong guess.** The seed's mark said that an opening forgets kept room. It does not. Record 2202 had admitted the same viewer's next request, which ends the keeping.

**Cause.** It was the checker's. It ends such a claim when the viewer sends another request *after the refusal's record is seen*. Here the forwarder restarted, the viewer heard its stored refusal and asked again, and the record was seen 0.7 s later, inside the opening.

**Fix.** The claim also ends when a record carries out that later request.

**Test.** `RefusalTest.keptRoomEndsOnceALaterRequestIsAdmittedThatWasSentBeforeTheRefusalWasDelivered` fails without the fix, and demands the finding while the later request is not carried out.

**Cost.** None. Seed 702897 was traced at the same time. It is the lost raise (KB3): the owner died as the forwarder returned on an old disk, the opening took a delivered move from 2,500 to 4,500 back, and with `max_groups` of 2 the viewer then fell to 400.
