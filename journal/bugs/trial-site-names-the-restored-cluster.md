# A trial's leftover site named a cluster that was restored without a backup

**Found by** the `refound` tester, a model (refound-4), in [the new restore](../one-cluster-one-name.md).

**How it showed.** A site that the file did not list dialled first. It was added and served, and the real site was refused.

**Cause.** `Foundings.learned` took the first genuine settings of any site.

**Fix.** Only a site of the network can name the cluster, and the others are not heard until then. A trial's site that has the number of a listed one still can, since nothing tells the two clusters apart. The manual says to stop it.

The tester also read that the manual had operators delete `founding.json`, which this restore needs (refound-5). It now says to keep a copy.

**Test.** `OffersTest.aSiteThatItsFileDoesNotListGivesItNoName`.
