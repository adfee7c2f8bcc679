# A distant phone was put on the lowest tier

**Found by** the `players` tester, a model, with `distant-phone-is-lowered.py`.

**How it showed.** At round trips of 220 ms and more, phones on paths of over 30 Mbit/s fell to 500 kbit/s.

**Cause.** Such a connection always has bytes on their way. Its busy time was the whole time, so the stream's rate was reported as the link's.

**Fix.** A reading of a busy connection counts only if bytes wait to be sent, are being recovered, or have lengthened the round trip by half.

**Test.** `TcpCountersTest`.
