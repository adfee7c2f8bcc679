# `up` with another site's token served neither site

**Found by** the `orders` tester, a model (orders-15).

**How it showed.** After a mix-up was mended in the file, the adopted nodes kept site 0 under site 1's certificates, and `up` said that it was ready.

**Cause.** A node takes its sites from its certificate at its start. The label by which `up` judges a node held its flags and its build, but not its site.

**Fix.** The label has the enrolled site, and a node of another site is replaced. That is checked at every turn, since a new token may be taken only after the nodes have been adopted.

**Test.** `SupervisorTest.nodesAreReplacedWhenTheirMachineIsEnrolledForAnotherSite`. Only the tester's script covers the label itself.

**Cost.** None.
