# An HLS player that changed channel just before a takeover got 409 for good

**Found by** the `screens` tester, a model, with `hls-zap-before-takeover-gets-409.py`.

**How it showed.** The next relay answered each call for the playlist with "another player has begun to watch".

**Cause.** Its notes were up to 500 ms old, and named the last stream.

**Fix.** A phone is [noted at once](phones-leave-is-refused.md) when its stream begins. That costs one frame to the forwarder.

**Test.** `PhonesTest.aPlaylistThatWasOpenedJustBeforeATakeoverPlaysOn`.
