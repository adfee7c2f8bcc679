# `budget_pending` for a cut-off site whose budget has not changed

**Found by** the model tester `desk3` (`budget-pending-after-restart.py`). After its controllers had restarted, a cut-off site's alarm changed from `site_cut_off` to `budget_pending`. Both are critical, and have one runbook.

**The alarm is right, and its runbook was wrong.** The alarm says "not known to have applied the newest budget". What a site has installed is a report, which the log does not hold, so a restarted controller does not know.
Taking an unheard site to have its budget would hide a cut that really is pending, which is the worse mistake. Committing each site's confirmation would cost a second record for every cut.
The runbook said that the site "has not heard of a new budget", and now gives both cases.
