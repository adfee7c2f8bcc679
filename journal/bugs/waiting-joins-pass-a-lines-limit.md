# Joins that waited passed a line's limit of 64 screens

**Found by** the `stress` tester, a model (`waiting-joins-pass-the-limit-of-a-line.py`). With the controller stalled for 0.65 s, lines got up to 128.

**Cause.** Each survey rebuilt the lines from members and requests under way. Admission had another test, which counted waiting joins too.

**Fix.** Both use one test.

**Test.** `CrowdedLineTest.joinsThatWaitThroughASurveyKeepTheirPlaces`.
