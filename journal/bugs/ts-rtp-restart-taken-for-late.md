# After an RTP sender's restart, datagrams were dropped as late

**Found by** the `network` tester, a model.

**How it showed.** A sender restarted with numbers just behind its old ones, and 75 pictures were lost.

**Cause.** The reader compared sequence numbers across senders. RFC 3550 ties them to the SSRC.

**Fix.** A new SSRC starts the count afresh, so it is neither late nor loss.

**Test.** `PacketReaderTest.aNewSendersNumbersAreNeitherLateNorLoss`.
