# Dividing lines less

**The problem.** In a model's review of 0.7.0, dividing lines was a third of an agent's lane where each home had three screens. The plan was to divide a line only when one of its screens had changed.

**A wrong guess.** That alone can gain little. A line of three screens gets a new report between seven of eight surveys if their phases differ, and on Wi-Fi each report changes its rate. In a profile of the simulated lane, the division itself was also only a fifth of the survey's 772 samples. The rest went to filing every session under its port again (85), sorting the lines by name, a hash map of screens for each line (109), and streams over two or three screens in reading its rate (96).

**What was done.**

- A session keeps its place on its lines until a survey leaves it out, or its port or the table of rates changes. Only ports with a rate are kept in order.
- A line's rate is still read at every survey, with plain loops. If all that its screens could take fits, nothing more is done.
- Otherwise `LastDivision` compares the rate and each screen's facts with the last survey's, and repeats that result if they are the same. It is exact, which `LastDivisionTest` checks over 20,000 random changes.
- The planner looks for ended rides only among the few screens that ride, and lists a record's asked ports without a search.

**What it gained.** This is the CPU time of all surveys in a simulated run of four sites of about 700, with three screens a line, in ms. The two builds ran side by side on a core each, and the first seed warmed the JVM.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 1,304 | 826 | 821 | 769 | 621 |
| After | 1,089 | 655 | 569 | 432 | 527 |

That is 15 to 44% less, and 28% over the four warm seeds. Two runs of one build had differed by up to 4%. The first three changes were not timed one by one, and the planner's not at all.

**What stands in the way.** Of the 231 samples that a shorter profile still has in the survey, 90 are lines that bind, 46 are the viewers' own filters, and 42 are reading lines. Rounding a line's rate to steps would let more divisions be repeated, but it changes who gets what, and was not tried. A site with lines is still surveyed in one go.
