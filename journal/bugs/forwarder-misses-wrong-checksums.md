# The forwarder took damaged RTP for whole

**Found by** a model that read the release against outside specifications (SP9).

**How it showed.** Viewers' kernels drop a datagram with a wrong UDP checksum. The forwarder counted it as arrived, so the loss was blamed on each viewer's line.

**Cause.** To save time, its filter kept only the start of an RTP datagram, of which no checksum can be made.

**Fix.** That filter is deleted. Forwarder and relay read the uplink alike. A classic filter cannot ask whether the card has verified a packet, so cutting only those was no option.

**Cost.** RTP now costs what bare MPEG-TS does. [The earlier figures](../measured-upstream-loss.md) make that about 12% of a core for each Gbit/s in place of 7%. It was not measured again.

**Test.** `BridgeLinesIT`, with the story `rtpWithAWrongChecksumIsNotRead`.
