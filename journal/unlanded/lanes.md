# Three changes to a site's lane that have not landed

[`lanes.patch`](lanes.patch) has them, with their tests. [Dividing lines less](../dividing-lines-less.md) and [riders share a record](riders-share-a-record.md) have the designs and figures.

- **It fails one test.** In `OverloadedControllersTest`, where requests wait over 10 s while leaders change, a premium viewer waits 8 s. That passes with riders and leaves switched off in `FreeRequests.settle`, and is not traced. The other simulations and the fuzzer pass.
- **It bounds renewals too,** at eight for a record, where any number may share one today. Only riders and leaves need that bound.
- It changes the workload of one case of `RequestStormTest`, which needs a second reader.
- Its gain has not been measured on real processes. Lines and returning claimants could land without the riders.
