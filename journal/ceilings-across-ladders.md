# A ceiling that outlives its ladder

A link state's ceiling was a rate of the agent's ladder. A new ladder is previewed, and sometimes planned, with states made for the old one. When rates rose by
4.5%, every viewer whose ceiling was its own tier fell below the new one: the preview said 84 lowered where 14 were.

| Option | Verdict |
|---|---|
| Wait for a digest under the new ladder | Not built. It cannot mend the preview. |
| Map each ceiling to the nearest new tier | Not built. It raises a viewer with no report to support that. |
| Send the link's rate itself | Not built. Nearly every noisy viewer would be in every digest. |
| State the spare room, coarsely, only when the ceiling is the present tier | Kept. |

On a real cluster with viewers that report 50,000, 2,200 and 1,860 kbit/s, the preview said 3 lowered before, and says 1 now, which is what happens.
In that run the old build's moves were right too, so they depend on a race between digest and record; `DampingTest` forces it.
The room is rounded down to 5%, 10%, 20%, 40% or 80%, so a preview may still count too many, and a rise of over 80% is not covered.
