# Unfinished uploads hung the agent

**Found by** the `stress` tester, a model.

**How it showed.** With some 4,000 players each 64,000 bytes into a CMCD batch, an agent of 320 MB answered no viewer, and logged nothing.

**Cause.** Nothing bounded the sum of the gathered bodies. The lanes share the direct memory, and the JVM sleeps for half a second at each allocation that fails. The web port then swallowed the error.

**Fix.** `UnfinishedMessages` charges each connection for the buffers that it has read since its last whole message, and closes the oldest past a sixteenth of the heap. It sits at the head of the pipeline, so half headers, frames and TLS records count too. A bound on the number of unfinished bodies would have been simpler, but ordinary small posts on slow links are unfinished in their thousands. An `Error` in the pipeline, even inside a decoder's exception, now stops the node.

**Test.** `UnfinishedMessagesTest`.

**Cost.** A lock for each read, and reads of at most 4 KiB.
