# What a bridge remembers for the next forwarder

The `tenant` tester, a model, found five bugs with one root. Whoever came after a forwarder, be it the next one or `--rejoin`, guessed what that had joined. It went by the ports' entries, or by what arrived. But a port keeps a left group's entry while that drains, a box's group has no entry, a flood arrives unasked, and nothing arrives while the uplink is down.

The `wire` fixer, a model, had the forwarder say it, in four sets of its nftables table.

| Note | Holds | Written |
|---|---|---|
| `joined` | What was joined and not left. | After each join. |
| `left` | What was left, for as long as some port has its entry. | Before each leave. |
| `awaited` | The table's groups whose joins wait for room or for a key frame. | After each step that changes it. |
| `borrowing` | The tier that a probe has joined in a silent group's room. | Before that join. |

| Reader | Rule | Bugs |
|---|---|---|
| `--rejoin`, and a forwarder that waits for its agent | `FlowNotes.standing`: entries that were not left or are awaited again, and joins that have been seen to arrive. A borrower is left first. | [A cut group](bugs/rejoin-brings-back-a-cut-group.md), [a flood, and a flap](bugs/waiting-forwarder-guesses-its-joins.md) |
| A forwarder that begins to deliver | Entries, joins and tiers that still arrive all count against the link. One that was left or awaited must wait for room. | [A box's old group](bugs/restart-forgets-relayed-groups.md) |
| The test for an old disk | The table's joined and awaited groups count as carried. | [A good disk](bugs/move-in-flight-passes-for-an-old-disk.md) |

## Designs that lost, on paper

- **Trust `joined` alone,** as the tester proposed. A released forwarder leaves no such set, a flush empties it for up to 10 s, and a saved firewall brings an old one back. Each would darken lines in a long outage.
- **Fall back on the entries if `joined` is empty.** It is empty just when a site's only group has been cut, which is the tester's own case.
- **Note the table's version.** That would tell an old disk exactly, but it takes a write for each record, and it answers none of the other questions.

## Cost

Each batch of joins or leaves writes two sets where it wrote one. A move that waits takes two more netlink calls, and three small sets are read each second. None of it was measured.

## What the notes cannot do

A firewall that is reloaded while the forwarder is down replaces them. If the forwarder also died in the 3 s of a drain, that cut group is rejoined. Without them nothing renews a relayed group, which is [an open bug](bugs/notes-forget-a-lender-and-a-flush.md). A relayed group is renewed only once it has been seen to arrive, so one that is silent from the forwarder's end onwards lapses until an agent comes.
A crash between the saving of a raise and its note still looks like an old disk. Nobody has been told of that raise, so its viewer plays on.
