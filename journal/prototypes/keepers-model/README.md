# A model of the leaderless store

These are a model's throwaway trials.

| File | What it is |
|---|---|
| `keepers.pml`, `keepers.searches` | The leaderless store, with old and empty disks. Copy both to `tools/model`, and run `tools/model/check keepers`. |
| `ReplicaCost.java` | What one replica of 0.7.0 spends on a channel change, with ledgers and blind. |

```sh
javac -proc:none -cp 'lib/*' -d out ReplicaCost.java
java -XX:+UseZGC -Xms4g -Xmx4g -cp 'out:lib/*' tv.tiercast.controller.site.ReplicaCost ledgers   # or ledgers-once, or blind
```
