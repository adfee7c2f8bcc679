# Sites enrol themselves

## The problem

A pilot of three sites needed 60 key files. At 3,000 sites an operator would make 12,000 key folders, and copy them all again every year. The private keys were made at the centre, too.
Ticket keys needed nothing new, since they already travel over the links.

## Who signs

Only the last of these was built. The others lost on paper.

| Option | Why not |
|---|---|
| The authority's key on every controller | A thief of one controller could make controllers for ten years, so revoking one would mean nothing. |
| A signer on the operator's machine | Every renewal would depend on one more service, with no replica. |
| One issuer that the controllers share | Every site would have to leave it whenever any controller is lost. |
| An issuer for each controller | Chosen. It is made, renewed and revoked with that controller's certificate, so the operator has no new job. |

The issuer's name holds its controller and its date. Path validation already proves that a certificate bears its signer's name, so a node reads that from the leaf, and decoys in a chain cannot mislead it.
A node refuses a controller's certificate under such a name. Name constraints keep an issuer from vouching for a host to curl or a browser.

`--enrol-sites` is off by default, because it widens what a stolen controller can do: its issuer counts until 15 minutes after the revocation's date. With no such grace, revoking one of three controllers would cut a third of the agents off from their own forwarders.
Only the newest revocation of a name is kept, so revoking the same controller again opens those minutes again for its earlier issuers.

Authorities up to 0.5.0 have a path length of zero, which looked as if it ruled out an issuer. The JDK puts no such limit on a trust anchor. A 0.5.0 forwarder with 0.5.0's keys served an enrolled agent, and the controllers took up their issuers with no restart. New authorities allow one level.

## What a token buys

A token makes one public key the machine's, and nothing else. The machine saves that key before it shows the token, and signs every request with it. This settled three matters at once:

- A lost answer needs no stored reply, since the repeat is a renewal.
- A renewal stores nothing.
- A machine that was off for longer than its certificates last comes back by itself. Renewing over the agent's link could not do that, and would pass the forwarder's keys through the node that faces viewers. The price is that sites must reach the API port.

Each machine has its own token. One token with two uses could not tell a thief from the standby, and would give the standby a forwarder's certificate.
The API shows its authority at the end of its chain, so the token's fingerprint is checked in the one handshake, and no call is ever made unverified.

A renewal keeps the node's key, and replaces one file. With a new key there would be two, and a power loss between them would leave a forwarder that cannot start until the centre answers. A new token makes new keys.

Every certificate of one enrolment bears that enrolment's date. Revocations go by date, so otherwise a thief who renews each second would get one between a revocation's signing and its commit.

## What went wrong

The first version, 1ccce97f, accepted that a restore loses later enrolments. A test with real processes showed that this was worse than it sounded. A replaced machine renewed for ever, the real one was refused with no alarm for weeks, and `revoke-certificate` dated its revocation by the stale record, so it revoked nothing and reported success.
Now each machine keeps a signed receipt and hands it back, as sites hand back their ledgers, and a revocation is dated by the clock. That still let the replaced machine get a certificate in the minutes before the real one asked. So a controller also refuses it while an agent of that name is linked with a later date, which takes seconds. Holding all renewals until a site has reported would close even that, but a machine whose certificates have expired could then never report. A `stop` from after the backup is lost, since only the stopped machine could tell of it.

The same kind of test found three faults under `up`. Root could replace keys that their owner then could not read, which is now refused. A stale token held a cut-off site's nodes back for a minute, and now does so for four seconds. And a crashed agent was started with the controllers of `up`'s own start.

Worse, a machine whose controllers were all replaced between two of its asks could never renew, though its agent had followed them. The first mend told operators to wait ten minutes before removing the last one, and a slip would have cost 6,000 new tokens. Having `cluster remove` wait would not help when the old controller has died. So the agent now notes the controllers of its link beside its keys, and the machine tries those too. It writes plain lines, so that it neither reads the machine's key nor loads the API's classes.
`EnrolledMachineIT` holds these cases.

A link was dialled anew only when the dialler had renewed. So a standby with offline keys, or one that had renewed just before the forwarder, kept its link until the forwarder's old certificate expired, and the link was then cut. The container's test showed that every half minute in a log, so a standby now owns one of the walk-through's sites under load. A dialler now also replaces a link once an enrolled peer's certificate is in its last quarter.

`EnrolmentIT` first used certificates of 30 s, and failed once on cores that other work shared. It refused no request, but had the alarms `certificate` and `agent_takeover`. That life leaves 7.5 s between a renewal's falling due and the alarm, of which asking, reading the files and replacing four links at one a second can take 7. It now uses 60 s. The nodes' logs were lost, so the takeover may have come from a stall or from the expiring link above.

Tokens and enrolments first shared one part of the audit trail. Six thousand enrolments then pushed out the entry that said who had issued their tokens.

## Figures

Three controllers with 3,000 sites and the client shared three cores of a busy machine, with their data in memory. Each figure is one run unless it lists more.

| Work | Result |
|---|---|
| `enrolment tokens all --standby`, 6,000 tokens | 1.70, 1.51 and 1.49 s |
| One `keys join`, with its JVM | 1.9 s |
| 5,998 joins, 150 at a time | 179 s, bound by the cores; none failed |
| 1,500 joins, with a controller killed | 38 s; none failed |
| Granting an API token during such a rush | 0.15 to 2.9 s, against 0.1 s |
| A call when nothing is due | About 5 ms of processor for the handshake and the answer, by the profile. All three controllers used 13 to 17 ms for each, with the confirmation and the compiler. 6,000 machines make 20 a second. |
| `EnrolmentIT` with certificates of 3 minutes | 17,688 channel changes; none refused |

The records live in the settings, which every change writes whole. The backup of that cluster was 572 kB, and one controller wrote 1.9 GB to its disk and sockets during the 5,998 joins, although joins that come within half a second share a commit.
Keeping them in the shards would write far less. It would also need a new kind of log entry and its own backup, for something that a machine does once.
