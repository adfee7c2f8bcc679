# Reading reports at the tick

## The problem

Each report woke its lane, and Netty made seven objects for it. In a profile of an agent with 83,000 viewers that sent singly, reading took 342 of the
lanes' 713 ms a second, and waking 41 more. Storms waited for the cores that this filled. Nobody waits for a report, but a request comes to the same port.

## Options

| Option | Verdict |
|---|---|
| Read the one socket every millisecond | It delays every request, and still wakes 1,000 times a second. Not built. |
| A second port for reports | Released clients know one port, and a NAT would need two mappings. Not built. |
| A second socket on the same port, chosen by classic BPF (`SO_ATTACH_REUSEPORT_CBPF`) | Kept (`c682ed5a`). It needs no privilege. |
| Netty's reader for the second socket | Its own share of the profile was about 75 ms. `recvmmsg` through JNA makes no object. Not built. |
| Batches of 8 for the first socket, where requests now come singly | Nothing measurable (`5c0ba41e`, reverted). |

`QuietDatagrams` is a tree of byte tests, which the kernel and the simulator both run, so every seed has the delay. Reports, Confirms and check-ins
without `waiting` go to `QuietSocket`. Anything that the tree does not know is read at once, so a client that orders its fields differently only costs more.

- **A wildcard address.** An earlier trial failed there. Each address that is written to already gets a socket of its own, so that replies leave from it. The second
  socket goes beside those, and the wildcard needs none.
- **A second agent on the port is still refused.** The first socket is bound without `SO_REUSEPORT`, and gets the option afterwards.
- **Drops still count.** Both sockets have the port's number, by which the lab adds up `/proc/net/udp`. Reports can no longer push a request out.
- **Small buffers.** Below 2 MiB (`rmem_max` of 1 MiB), a storm's Confirms could overflow between two ticks. There is then no second socket, as on other systems than 64-bit Linux.

## What it gains

Runs on these virtual machines differ by more than most changes gain, and compilers take 100 ms a second or more for the first minutes. So a trial build switched one
change off for 500 ms at a time, some 25 times in a run, and read the lanes' own CPU time. Each cell has two hosts, each with 55,000 viewers on two lanes at real-time priority.

| Lanes' ms a second | Owner, singly | Owner, bundled | Standby, singly | Standby, bundled |
|---|---|---|---|---|
| Everything on | 466, 346 | 405, 340 | 96, 74 | 90, 76 |
| No [short way](viewers-in-rows.md) | 519, 405 | 480, 440 | 114, 87 | 106, 101 |
| No second socket either | 1,016, 842 | 687, 583 | 232, 169 | 217, 181 |

The last row flatters the change: a real-time lane wakes for every datagram, where an ordinary one finds several. Whole runs at ordinary priority are in
[the sites in calm](sites-in-calm.md). Whether the lab bundles its reports now matters little to the agent.

## What went wrong

The first version read one batch of 64 in each turn of the loop, so that a cut could get between batches. On a starved host in a cold start, a turn took tens of milliseconds.
Hellos no longer queued behind reports and took the lane, reports were read seconds late, and three runs had 6, 22 and 168 late raises; one dropped 5.6% of its reports.
The second socket also had twice the first one's buffer by mistake, which only made them older. The reader now goes on for as long as it has just had to wait, and three times that
in a deep backlog (`de398a52`, `2403116d`). After the first of those changes, one starved run had one late raise; the build before all this had two in another.
No later run had any.

Splitting the door in two also put a use of the port ahead of the check that the door is open, and a datagram can come while the port is still being bound. `750c5ffd` mends that.
