# A tree of links: the first stages, not yet landed

[`tree-of-links.patch`](tree-of-links.patch) has the design, in `journal/a-tree-of-links.md`, and the configuration, the ledger, a planner for trees and the chain's cuts by link. It is a model's work.
No link can yet be cut or explained through the API, and it has never run on real processes. Its last merge was not compiled. The design's file ends with what is done and what comes next.

```sh
git apply --3way journal/unlanded/tree-of-links.patch
```
