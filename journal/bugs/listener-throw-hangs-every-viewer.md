# One throw in a Java listener hung every viewer

**Found by** the `clients` tester, a model.

**How it showed.** A listener threw once. Its `tune(n).get()` never returned, and another viewer on the same platform went deaf.

**Cause.** A throw on a loop stops the platform, and a stopped loop drops its tasks in silence. Nothing completed the futures.

**Fix.** `GuardedListener` logs exceptions. An `Error` still stops the platform, so the viewer also keeps every owed future outside its loop, and fails them all from `Platform.onStop`.

**Test.** `ViewerTest.aListenerThatThrowsHarmsNoViewer` and `everyFutureFailsOnceItsPlatformHasStopped`.

**Cost.** None.
