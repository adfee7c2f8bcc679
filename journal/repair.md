# Repairing a line's loss

## The problem

In an operator's trial of 0.7.0, played by a model, 0.1% loss on a line damaged 41% of the pictures, and at 1% `why` still said "at its goal". An operator's own
repair servers cannot help, since the relay numbers its own datagrams.

## Choices

- **RTCP is read at the line's port**, like IGMP, and not on a UDP socket. The port cannot be forged, a repair leaves by it alone, and nothing needs a flag.
  The Java client therefore needs no address: it sends to its group. To send to the stream's source would pass a routing gateway, but would also reach the encoder.
- **Copies of the last 0.5 s**, against references into the frame cache. References would save 375 kB a stream, but counters, clock readings and held packets would all have to be
  replayed. Copies are made only for lines that have sent RTCP.
- **A limit in the stream's own terms**, a tenth of its datagrams. A line that is too narrow then still shows its loss.
- **Loss after repair is estimated**, as reported loss less the datagrams sent again. RTCP's blocks for it (RFC 5725, 7509) are not read. A repair that comes too late
  counts as a success.
- **A report is used once.** Repeating it until the next would break `fresh`, since reports may be 5 s apart. But the filter counts loss only if every measurement has it.
  So after two lossy reports, the seconds between are reported as unmeasured.
- **`why`'s two figures come from the viewer**, over 30 s, and lie in a small map beside the sessions. One second at 0.1% is 0 or 0.2%, and a column would cost every viewer 8 bytes.

## Measured

`tools/boxes/repair.py`, at 6 Mbit/s with a round trip of 20 ms and loss both ways, on three busy cores with data in memory. Each figure is one spell of about 1,000 pictures.

| Pictures damaged | 0.1% | 1% | 1%, under the next relay |
|---|---|---|---|
| GStreamer with NACKs | 0 | 0 | 0 |
| The Java client | 0 | 0 | 0 |
| GStreamer without, which is lowered to 0.5 Mbit/s for some of the time at 1% | 23% | 51% | 47% |
| GStreamer with NACKs, when each relay drew its own SSRC for repairs | 0 | 0 | **77%** |

In three spells of 6 s right after a takeover, with two other sites' tests on the same cores, GStreamer had 31%, 0 and 0 damaged. The 31% is about one key-frame interval, and was not traced.

## What went wrong

- The last row. A new sender should have a new SSRC, by RFC 3550. GStreamer pairs a stream with one SSRC of repairs for good, so every relay now uses the stream's, inverted.
- GStreamer sent no NACK until the pipeline had `rtpssrcdemux`, which names the stream in its requests.
- A picture of 320x180 at 6 Mbit/s is mostly filler, and lost only 14% at 0.1% without repair. The table has 854x480.

## The first loss after a takeover

By reading, a standby ignored RTCP, so after a takeover it kept no copies until the line's first datagram of RTCP. At 1% loss that is usually the first NACK, whose loss then stays for one key-frame interval. That fits the 31% above, though it was not reproduced.
A standby now notes which lines speak RTCP, which costs it no copies. With that, the table's run gave 0 in all six spells with NACKs again, and 22%, 49% and 46% without.
