# The browser example was deaf after its machine changed address

**Found by** the `clients` tester, a model.

**How it showed.** After 300 s it still showed its old tier, with no complaint.

**Cause.** The socket stayed open while the kernel retransmitted, and nothing that the page sent had a deadline.

**Fix.** The page says hello 3 s after each welcome, and reopens all its sockets if no welcome comes within 5 s.

**Test.** `ExampleClassesIT.aViewerLeavesASocketThatHasGoneDeafAndSaysWhatItHolds`.

**Cost.** A third more messages from each page.
