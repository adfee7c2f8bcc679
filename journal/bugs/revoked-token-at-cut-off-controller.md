# A revoked token still reads at a controller that has not heard of it

**Found by** the fixer who built [the gate before the settings](../confirmed-settings.md), a model. It was open in 0.5.0, and we saw no fix.

**How it shows.** A controller is cut off, and a token is revoked at the others. With that token, the lone controller still gives status, sites and viewers, marked as stale. It changes nothing, since it can commit nothing.

**Why it seemed to have none.** The controller cannot tell this from the death of the other two, and then the operator needs exactly those answers, and `cluster recover`. No message reaches it that could tell the two apart. A revocation could wait for every controller, but then a dead one would keep a stolen token alive at all of them.

After a restore the same holds until one site is in touch: no running node knows of the revocation.

**How it ended.** In 0.6.0 [tokens are held on a lease](../token-lease.md), and only those of the key folder are spared.
