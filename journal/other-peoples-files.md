# Other people's manifests, lists and addresses

The first readers were written against our own examples. Files in the shapes that packagers and operators produce (now in
`central/config/src/test/resources/inputs`) were accepted and misread: a sign-language inset or a fast-forward track became the lowest
tier, which is the one that everybody gets in a cut; an advert became the ladder; `tv-share` was ignored, which made a budget of
400 Mbit/s one of 1,000. These decisions came from reading, and from those files. No alternative below was built or measured.

## Where a group's source lives

| Option | Why not, or why |
|---|---|
| Pack it into the 64-bit address | A source, a group and a port need 76 bits, or 72 for 232/8 alone. |
| An index in the top 16 bits | Released players take `address >> 16` as the group. |
| Look it up in the configuration at the agent | The forwarder has no configuration, and a cut-off site must restart from its own table. A changed source would also reach nobody, since only records make assignments. |
| **A field beside the address in the ledger** | Chosen. It costs one int per group. The snapshot's column is left out when no group has a source, so other networks' snapshots are byte for byte as before. |

A 0.1.0 node drops the field when it rebuilds a snapshot, and gives an HDR tier to any device. Hence the upgrade step.

## What the reader settles, and what the ladder does

Radio has no score in the formula. The reader writes a score of 4 for each device into the tier, so the ladder, the checker
and older controllers need no rule for it: they already took measured scores. The first idea for wide and interlaced pictures was
the same, to rewrite height and frame rate in the reader. That fails twice: a wide picture is as sharp as its 16:9 frame but has
fewer pixels to pay for, which one height cannot say, and `why` would call 1080i "1080p50". They are fields.

Dolby Vision is a kind of HDR, not a codec. As a codec it would go to every device that lists no codecs, which is the default.
HDR is therefore opt-in for each device. A manifest's track that no device can show is left out, so it takes no address and none of the 16 places.

Nothing in a DASH manifest marks an advert. The longest or richest period is a guess that fails silently, so differing periods are refused.

## Packet headers

RTP, UDP, IPv4 and Ethernet with its checksum add 58 bytes to 1,316, or 4.4%; the default is 4.5. That changes every imported
rate, and the rate is a tier's identity. Two things would have broken on an unchanged file: `addresses` keyed by rate, and
invented addresses, which were kept by rate. So keys mean the manifest's rate, and a tier whose picture is unchanged inherits its group.

## The packed address in JSON

The released OpenAPI document types `address` as an integer, so making it text would break generated clients. A second writable
field is worse: a program that edits one and sends back both contradicts itself. `address_text` is read-only, and `address` takes text too.

## Long values

A number of three million digits is slow in two places. `BigDecimal` is quadratic in the digits, and SnakeYAML copies its whole
look-ahead for every 1,024 characters of one token, comments included. A limit on line length would refuse minified JSON, which is
valid YAML, so the limit is on the scanner's look-ahead.

## The DASH library

mpd-parser refused `frameRate="29.97"`, `1` for true and other values in use, and gave no line numbers. We already ran the JDK's XML
reader beside it and hid most attributes from it; roles, scan type and trick play needed more of those that it refuses. It is gone.
