# Invented addresses at a site that steers video

**Found by** the project's own records (K53). It is open, and no fix was built.

One tier without an address costs such a site the whole channel, and viewers who were on it when the forwarder first got `--bridge` stay there without a picture. The alarm `no_address` names the tier, and one line of configuration mends both. The fix is [a lineup for each kind of site](real-video.md), in the planner, the fallback, the previews and the checker.

**Tests.** `SiteConcernsTest.aChannelIsServedOnTheTiersThatHaveAddresses` and `aViewerOfARefusedChannelIsToldWhenVideoBecomesReal` are expected to fail.
