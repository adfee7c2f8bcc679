# A web player that reported every second was expired

**Found by** the `clients` tester, a model.

**How it showed.** A paused player repeated its last measurement with its true date. All 260 reports were taken, and the session expired.

**Cause.** Only a report that is newer than the last was a sign of life. That guards against replayed datagrams, which a connection does not have.

**Fix.** Every authenticated call goes through `onCall`, which counts it as heard. See [a-call-is-a-hello](../a-call-is-a-hello.md).

**Test.** `ConnectedViewerTest.anyCallIsASignOfLife`.

**Cost.** None.
