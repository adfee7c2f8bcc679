# The uplink's packets were read as if they had been through a socket

**Found by** a model that read the release against outside specifications.

**How it showed.** With receive offload for UDP, three of four RTP datagrams were lost. Datagrams with wrong checksums were played. One stale datagram counted as 21% loss.

**Cause.** A packet socket sees a packet before the kernel cuts it up again and verifies it. `PacketReader` took one distant number for a sender's restart.

**Fix.** `UdpUnpacker` cuts joined RTP at the second header, and verifies a checksum for which neither the kernel nor the card vouches. Numbers go back only after two in a row.

**Left for later,** and since fixed: [the forwarder's checksums](forwarder-misses-wrong-checksums.md), [overtaken datagrams](overtaken-rtp-counts-as-lost.md) and [the clock](relay-slews-its-clock-too-far.md).

**Test.** `UdpUnpackerTest`, and `PacketReaderTest.oneStaleDatagramIsNeitherPlayedNorARestartButTwoInARowAre`. None of this was run on a whole site.
