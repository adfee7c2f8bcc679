# An RTP datagram that was overtaken counted as lost

**Found by** a model that read the release against outside specifications (SP5).

**How it showed.** Eleven swapped pairs lost eleven datagrams, each of which spoiled a picture and counted against the line.

**Cause.** `PacketReader` passed each datagram on as it came, and dropped any with a lower number.

**Fix.** `RtpSorter` holds what follows a gap until the gap is filled, or a datagram comes that is 16 further or 30 ms later. The first fixer had thought that this "delays all others". It does not: a stream in order is neither copied nor held. A count alone would have held a radio channel up for seconds after each loss.

**Cost.** After a true loss, the next 30 ms of the stream come late. There is no timer, so a stream that pauses just then keeps them until its next datagram.

**Test.** `PacketReaderTest.datagramsThatAreOvertakenAreReadInOrderAndAreNoLoss`, and the one after it.
