# A neighbour could put its own pictures into a viewer's channel

**Found by** the `network` tester, a model.

**How it showed.** A box on another line sent a stream to the viewer's own address, on the group's port. Of 439 decoded pictures, 364 were the neighbour's.

**Cause.** `JoinedGroup` bound the wildcard address. A membership filters only multicast, so unicast and broadcast datagrams came through, and nobody looked at the sender.

**Fix.** The socket is bound to the group's address, and the forwarder lets no line send to that. Windows cannot bind a group, so the sender of a source-specific group is checked as well. On Windows, a group without a source is still open to this; that was not tried.

**Test.** `JoinedGroupTest`, with and without a source. There is no cost.

**How it ended on Windows.** The receiver refuses a group without a source there, and says how to give it one. Java does not show a datagram's destination, and keeping to the first sender would let a stranger come first.
`JoinedGroupTest` plays Windows' wildcard binding on Linux; Windows itself was not tried.
