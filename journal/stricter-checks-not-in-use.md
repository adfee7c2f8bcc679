# Two stricter checks that are not in use

A second reader, a model, went through every check that the fixes of 0.5.0 had changed. It found six loosenings. Two were taken back at once: a crowd in `ClocksTest`, and a promise in the planner's page. These two have a stricter form that is not in use yet.

The outside check also no longer plays an owner's pause of 0.1 to 0.2 s, and keeps its wide allowance for a handoff under a paused forwarder. `SimulationTest` runs neither the `restore` nor the `slow` mix.

## The fuzzer's excuse for a viewer above its link

Since [a weak link parks nobody](bug-parked-for-a-weak-link.md), the oracle lets a measured viewer stay above its ceiling at any site whose lowest tiers do not all fit. This patch excuses it only if none of its options has room.
`PriorityFuzzTest` then fails on 5 of its 2,500 seeds: -364, -288, 1092, 1129 and 1328, all on device 2. A fault of the planner is likely, and was not traced. `-Dseeds=1 -Dseed=1092` plays one.

```diff
diff --git a/core/src/test/java/tv/tiercast/core/plan/PriorityOracle.java b/core/src/test/java/tv/tiercast/core/plan/PriorityOracle.java
index 946551ec..7cd123ee 100644
--- a/core/src/test/java/tv/tiercast/core/plan/PriorityOracle.java
+++ b/core/src/test/java/tv/tiercast/core/plan/PriorityOracle.java
@@ -132,6 +132,7 @@ final class PriorityOracle {
     static void judgeAtRest(SiteState site) {
         boolean spent = site.budgetKbps() - site.loadKbps() <= site.budgetKbps() / 100;
         for (Watcher viewer : site.viewers()) {
+            require(!site.isAboveItsLink(viewer), "above its ceiling at rest", viewer);
             require(
                     site.passedOverFor(viewer, spent ? site.unspentKbps(viewer) : 0) == 0,
                     "passed over at rest",
@@ -245,6 +246,7 @@ final class PriorityOracle {
                 && before != null
                 && viewer.kbps() <= before.kbps()
                 && viewer.kbps() > limitKbps
+                && after.isStuck(viewer)
                 && Math.max(held.lowestTiersKbps(), after.lowestTiersKbps()) > after.budgetKbps();
         require(
                 viewer.kbps() == 0
diff --git a/core/src/test/java/tv/tiercast/core/plan/SiteState.java b/core/src/test/java/tv/tiercast/core/plan/SiteState.java
index 2a19fdcb..de4621a2 100644
--- a/core/src/test/java/tv/tiercast/core/plan/SiteState.java
+++ b/core/src/test/java/tv/tiercast/core/plan/SiteState.java
@@ -66,12 +66,30 @@ record SiteState(Lineup lineup, List<Watcher> viewers, long budgetKbps) {
         return new SiteState(lineup, relinked, budgetKbps);
     }
 
-    /** A viewer that has been left above its link counts as having a link for its tier, and no more. */
+    /** Whether a viewer is above its link, and its own move to any option would exceed the budget or the groups. */
+    boolean isStuck(Watcher viewer) {
+        if (!isAboveItsLink(viewer)) {
+            return false;
+        }
+        Ladder ladder = ladder(viewer);
+        for (int rest = options(viewer); rest != 0; rest &= rest - 1) {
+            SiteState moved = with(viewer.at(ladder.kbps(Integer.numberOfTrailingZeros(rest))));
+            if (moved.loadKbps() <= budgetKbps
+                    && Integer.bitCount(moved.openTiers(ladder, v -> true)) <= lineup.maxGroups()) {
+                return false;
+            }
+        }
+        return true;
+    }
+
+    boolean isAboveItsLink(Watcher viewer) {
+        return viewer.kbps != 0 && (options(viewer) & ladder(viewer).bitOf(viewer.kbps)) == 0;
+    }
+
+    /** A viewer that is stuck above its link counts as having a link for its tier, and no more. */
     SiteState withStuckLinks() {
         List<Watcher> relinked = viewers.stream()
-                .map(v -> v.kbps == 0 || (options(v) & ladder(v).bitOf(v.kbps)) != 0
-                        ? v
-                        : v.withLink(LinkState.of(v.kbps, 0)))
+                .map(v -> isStuck(v) ? v.withLink(LinkState.of(v.kbps, 0)) : v)
                 .toList();
         return new SiteState(lineup, relinked, budgetKbps);
     }
```

## The bound on each wait behind slow syncs

That bound is judged on a lossless run, since a lost refusal waits for its retry. This patch keeps it on the lossy run too, with 1 s added. It compiles, and has not been run to its end.

```diff
diff --git a/testing/lab/src/test/java/tv/tiercast/lab/simulation/SlowSyncTest.java b/testing/lab/src/test/java/tv/tiercast/lab/simulation/SlowSyncTest.java
index bf17adfe..d108c9c3 100644
--- a/testing/lab/src/test/java/tv/tiercast/lab/simulation/SlowSyncTest.java
+++ b/testing/lab/src/test/java/tv/tiercast/lab/simulation/SlowSyncTest.java
@@ -16,6 +16,8 @@ import tv.tiercast.protocol.viewer.Answer;
 
 /** Times are simulated. A simulated sync takes from a half to one and a half times its stated length. */
 class SlowSyncTest {
+    private static final int RETRY_PAUSE_MS = 1_000;
+
     private static final String BUSY_SITES = """
             name: slow-sync
             duration_s: 16
@@ -55,11 +57,8 @@ class SlowSyncTest {
         List<Wait> waits = waits(run.history(), site -> true);
         // A lost refusal waits for the viewer's retry, however fast the disks are.
         SimulatedRun lossless = SimulatedRun.of(seed, "messages_lost: 0\n" + BUSY_SITES.formatted(node, syncMs));
-        // The answer to a fallback may just miss the sync of a request that is on its way, which then waits for a
-        // third.
-        assertThat(waits(lossless.history(), site -> true))
-                .allSatisfy(wait ->
-                        assertThat(wait.ms(wait.sentUs)).isLessThan((wait.isOvertaken() ? 1.5 : 1) * twoSyncsMs + 50));
+        assertEachIsSettled(waits(lossless.history(), site -> true), twoSyncsMs, 50);
+        assertEachIsSettled(waits, twoSyncsMs, RETRY_PAUSE_MS + 50);
         assertThat(p99(waits.stream().filter(wait -> !wait.isOvertaken()).map(wait -> wait.ms(wait.dueUs))))
                 .isLessThan(twoSyncsMs + 50);
         assertThat(p99(waits.stream().map(wait -> wait.ms(Math.max(wait.dueUs, wait.overtakenUs)))))
@@ -67,6 +66,13 @@ class SlowSyncTest {
                 .isLessThan(twoSyncsMs + 50);
     }
 
+    /** The answer to a fallback may just miss the sync of a request that is on its way, which then waits for a third. */
+    private static void assertEachIsSettled(List<Wait> waits, double twoSyncsMs, int extraMs) {
+        assertThat(waits)
+                .allSatisfy(wait -> assertThat(wait.ms(wait.sentUs))
+                        .isLessThan((wait.isOvertaken() ? 1.5 : 1) * twoSyncsMs + extraMs));
+    }
+
     private static double p99(Stream<Double> values) {
         return percentiles().index(99).compute(values.toList());
     }
```
