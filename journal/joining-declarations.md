# Lost declarations are joined, not played again

## The problem

After a restore, or with old disks, a site's table and the controllers each have declarations that the other lacks. The merge played the controllers' rows onto the site's budget through `Budgets.take`, as if they were new calls.
But a row is not a call. An expired cut looks like a withdrawal, so playing it ended its source's live link reading, and a site with a link of 4 Mbit/s went back to 100.

That was the fourth bug of this merge in one day. A model tester then played 400 random stories on real processes, against a model that loses nothing. After a restore 12 sites had a wrong budget, all through expiries. With an old disk 19 had, in at least three ways.
The order was also decided twice, once by `LostDeclarations` to see whether anything was worth taking back, and once by the merge, and the two disagreed.

## Options

| Option | Outcome |
|---|---|
| Skip expiries in the replay | It would mend the 12, and about half of the 19. A withdrawal that a later declaration has overwritten leaves no row to play. Not built. |
| Order by the revision | Both histories go on counting from the backup's revision, so the numbers cannot be compared. Not built. |
| Order by the time of day alone | A site's old row would beat its own successor whenever that came through a slower clock, with no loss at all. |
| Let a withdrawal write a tombstone in the reading's row | The join would be one rule for each row. But tombstones use up the quota of readings, and show in the API. Not built. |
| Date each call by a clock that rises within its source | Chosen. |

## The design

`CallClock` gives a call its time of day, or a millisecond after the source's last call if that is later. A declaration also carries the dates of its source's last withdrawals. The seal now covers all that, and the fence too, which a site could forge before.

`DeclarationJoin` keeps each source's later declaration, later reading and later withdrawal, and then asks once whether the withdrawal ends the reading. A later call with a lower sequence loses, as it would have live.
After a restore the controllers know which calls they have taken since, and first move those past all of the site's. Something is worth taking back exactly if the join has a row that the controllers lack, so the second order is gone.

`DeclarationJoinTest` plays 40,000 stories. The join equals what no loss would have left, in either order, and joining again changes nothing. In 20,000 more, with wrong clocks and late copies, a history gains nothing from its own past.

## Wrong guesses

- A withdrawal that comes out of turn moves only the fence, and I left it undated. The second test found within 0.2 s that a history's own past then changed it. Such withdrawals are now counted.
- I let either side's verdict on a reading stand if that side had both winning rows. But a seal does not show that a reading has ended, so the controllers' live copy stands in for the site's, and the site seemed to have spared it.

## Limits

With old disks nobody knows of the loss, so calls from its two sides are ordered by the controllers' clocks. Calls that 0.5.0 has taken have no date, and go by their turns and times of day.
