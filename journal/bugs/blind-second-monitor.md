# A blind monitor raised no alarm beside a healthy one

**Found by** the `screens` tester, a model, with `blind-second-monitor-raises-no-alarm.py`.

**How it showed.** A switch stopped answering SNMP, and the site had no alarm 47 s later.

**Cause.** Any monitor without a doubt counted the link as watched. Only unheard monitors prevented that.

**Fix.** The link is watched only while no monitor has a doubt. It costs nothing.

**Test.** `soDoesOneThatIsBlindBesideAHealthyOne`, in `SiteAlarmsTest`.
