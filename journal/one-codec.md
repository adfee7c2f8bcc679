# A viewer keeps to one codec

## The problem

The example's ladders had H.264 below and HEVC on top. In earlier trials mpv stopped at such a move and ffplay printed errors, although the new program map was correct. The manual's remedy was a warning.

## The options

| Option | Verdict |
|---|---|
| Restart the player at the splice | It helps only `watch --play`, not a box, a pipe or a recording. |
| Keep a viewer in the codec that it joined in | Its options would depend on its past. That is new state in every ledger, fallback and checker, and an HEVC viewer would lose the lowest tier. |
| Give a device the codec that has its best tier | The better picture in good times. But with one HEVC tier on top, a cut could only park the viewer, while the lowest tier fits. |
| Give a device the codec of the lowest tier that it decodes | Kept. The lowest tier is always an option, and only `Ladder.playable` changes, so no planner knows of it. |

None of the losers was built. The price is that a lone HEVC top tier goes unused. `config validate` says so, and names both remedies: `switches_codec`, or `codecs: [hevc]`. The example's ladders are now all H.264.
Radio keeps to one codec too, with HE-AAC counted as AAC.

## Stored networks

A site and a controller work out the same fallback from the committed ledger, and a ledger of 0.3.0 may have viewers on either codec. If a missing key meant "cannot switch", old and new nodes would disagree in a rolling upgrade.

So the key has three states. A stored network without it switches, as it did, and exports as `switches_codec: true`. `CodecRule.settle` writes `false` into a network as it is applied, so the change has a version and a preview.
It does so only if some channel mixes codecs. My first plan was to write it always, but the JSON reader of 0.3.0 refuses unknown fields, so every network would have broken older commands for nothing.

The preview compared values and not their presence, so it would have called "unstated" to `false` no change, and applied nothing. It now shows that line.

`tiercast plan` has no file in which a device could say that it switches, so its devices still do.
