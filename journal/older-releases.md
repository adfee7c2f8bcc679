# Code for older releases

**The problem.** Each release had kept working beside every earlier one. By 0.5.0 that took four classes, seven flags and a dozen branches, which only forged frames tested, and several known
wrong answers needed a mixed cluster. One branch did harm with no old node at all. An agent put a web player's whole ticket into a redirect's URL unless it knew that the other agent took passes, and it did not know that of an agent behind another forwarder.

**The decision.** Nodes of 0.4.0 and older are refused, and `94852564` deletes what served them: 449 lines of the product went, and 113 came.

| Link | How an old node is known |
|---|---|
| Controller to controller | Its `Hello` names its release, or none. |
| Agent to controller | A claim without `kept_keys`, or the release in a full digest. |
| Controller to agent | A presence without the time of day. |

Only `Hello` names a release, so the other two use fields that 0.5.0 always sets. A new field would be plainer, but would refuse 0.5.0 as well.

**A wrong guess.** We first closed a refused agent's link after 3 s, as before, but kept no list of refused agents. The test then had an old owner's join admitted: it dialled again, and its request came before its next digest.
The list had been there for that. Now the link stays open and repeats only the refusal, so the agent never dials again and nothing has to be remembered. What comes before the first digest on a link is still served.

**What stays.**

- The forwarder's flags, such as `takes_fallbacks`, `reads_cohorts` and `confirms_withdrawals`. A driver or a watcher that follows the manual may leave them unset. For the same reason no forwarder is refused by its version: a driver's own may well be 0.1.0.
- Whatever reads stored data, and the API's `every_site`, which a program may still send.
- The branches inside mends, which go with the mends.

**The cost.** We no longer send the deleted flags either, so a node of 0.5.0 takes this release for an early one. While the two are mixed, its agents make no fallbacks, and its controllers confirm settings by a peer's last notice.

## A test that blamed the wrong field

With the data of 0.5.0, `ReleasedDataIT` said that a restore had lost a parked viewer's `rationed` mark. Polling showed that the mark is restored, and lapses 15 s later, as a silent viewer's claim should.
The test had spent those 15 s waiting for another site's `stamp`, which 0.5.0 was the first to store. A stamp names the last record, and an adoption is a new record, so it is renewed with the version. The test reported only its last failure; it now reports all.

## Controllers of 0.5.0 were still let in

Once sites planned, the changelog said that the two releases do not mix, but only the site protocol had a new number. We upgraded one of three real controllers, as the manual of 0.5.0 has operators do.
It joined, and after 20 s led its shards again. Its first entry stopped both old controllers within 0.1 s of each other, and they had that entry on their disks. Our first try had upgraded a controller that led no site in use, and showed nothing.

The peers' protocol now has a new number too, which both sides check, so the list of refused releases is deleted. In the same trial the old two kept serving, the new one could be put back on 0.5.0, and upgrading all three in turn lost no budget.
