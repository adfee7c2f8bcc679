# The uplink's packets were read as if they had been through a socket

**Found by** a model that read the release against outside specifications.

**How it showed.** With receive offload for UDP, three of four RTP datagrams were lost. Datagrams with wrong checksums were played. One stale datagram counted as 21% loss.

**Cause.** A packet socket sees a packet before the kernel cuts it up again and verifies it. `PacketReader` took one distant number for a sender's restart.

**Fix.** `UdpUnpacker` cuts joined RTP at the second header, and verifies a checksum for which neither the kernel nor the card vouches. Numbers go back only after two in a row.

**Still open.** The forwarder copies only the start of RTP, so only the relay sees its wrong checksums. An overtaken datagram is still dropped, since keeping it takes a buffer that delays all others. The relay's clock is still slewed by up to 500 in a million, where the standard has 30: an existing test demands that a sender which is 100 off be followed. The last two have expected failures.

**Test.** `UdpUnpackerTest`, and `PacketReaderTest.oneStaleDatagramIsNeitherPlayedNorARestartButTwoInARowAre`. None of this was run on a whole site.
