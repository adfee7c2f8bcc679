# Two stricter checks that are not in use

A second reader, a model, went through every check that the fixes of 0.5.0 had changed. It found six loosenings. Two were taken back at once: a crowd in `ClocksTest`, and a promise in the planner's page. These two had a stricter form that was not in use.

The outside check also no longer plays an owner's pause of 0.1 to 0.2 s, and keeps its wide allowance for a handoff under a paused forwarder. `SimulationTest` runs neither the `restore` nor the `slow` mix.

## The fuzzer's excuse for a viewer above its link

The stricter form is now in use. Its five findings were [a fault of the planner](bug-left-above-its-link.md).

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
