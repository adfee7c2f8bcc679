# A site that its forwarder no longer hosts showed as `ok`

**Found by** the `upkeep` tester, a model (`unhosted-site-looks-ok.py`).

**How it showed.** A forwarder was restarted with fewer `--sites`. The dropped site had no picture, its requests waited 10 s to be refused as `overload`, and `status` called it `ok`.

**Cause.** The forwarder counted as down only when its link was silent, and that link serves the whole lane. The refusal `NOT_ALLOWED` was logged and retried.

**Fix.** A site's forwarder is down from that refusal until it next sends the site's table. The alarm, the refusals and the stopped count of silence all follow from that. The forwarder's own words stay in the agent's log.

**Test.** `UnservedSiteTest.oneThatItsForwarderNoLongerHostsHasItsForwarderDown`. The fix costs nothing.
