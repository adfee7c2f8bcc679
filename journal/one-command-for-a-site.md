# One command for a site, and a package

## The problem

A pilot of three controllers and three sites took 32 commands and 60 key files. A site needed up to five units, each with a file that repeated the others' addresses. There was no package, and a container had nothing to restart a node.

## Who supervises

Only the last of these was built.

| Way | Against it |
|---|---|
| All nodes in one JVM | One fault or pause takes the relay's pictures, and the agent, which reads viewers' datagrams, would hold `CAP_NET_ADMIN`. |
| A command that writes systemd units | It costs no memory, and could give each node its own user. But a container would need a second mechanism, and something must still stay to renew certificates. |
| A supervisor whose children die with it | Its crash or upgrade would stop both relays at once. |
| A supervisor whose nodes outlive it | It costs 51 to 62 MB, about what the monitor did that most sites no longer need. |

Each node has a session of its own, and writes to the inherited log, not to a pipe that the supervisor must drain.
The unit has `KillMode=process`. A stop sends SIGTERM, on which the supervisor stops the nodes, and a restart sends SIGHUP, on which it only ends.

## Finding the nodes again

A file of process ids can be lost between the start of a node and the write, or on a full disk. The next supervisor would then start a third relay.
So each node bears a label on its command line, with its folder, its name and a digest of its flags and build. Only processes of the same user count. The files in `run/` say only who is ready.

A node whose digest differs is replaced once all before it have been ready for 3 s, and a relay only while its twin is ready. A release that cannot start therefore takes one node and no more.

In `tools/hosts/container.py`, a box's stream ran through a killed supervisor, a killed relay and the replacement of all five nodes. Its longest gap was 0.42 and 0.45 s in two runs, on three cores of a busy machine. That counts packets, and decodes nothing.

## The file

A schema of its own would have repeated some 35 flags, and fallen behind them. A section's keys are read from the command's own options instead, and the command's parser checks their values before anything starts. Rules between flags are still checked only by the node.

The first version listened and dialled by `address`. A cut-off machine whose name only the centre's server knew then started no node at a boot. A name is now only advertised, and the nodes meet on loopback.
That needed another mend, which Debian's `127.0.1.1` had already called for. A relay whose agent was on loopback bound its own port there, so after any handover it could not reach the standby, and no box was admitted. The test hosts had hidden both faults, since each knew its own real address.

A monitor reads its SNMP file once, so a restart of the unit adopted one with the old file. The digest now has the size and date of every file that a flag names. A list of the flags that need this would fall behind. The price is that a restart also replaces a node that had taken up its file by itself.

## Rights

The first design had a root supervisor start each node as the user. But it also renews keys, and root must not write in a folder that the nodes can change. It now replaces itself, through `setpriv`, with a process of the folder's owner, and is from then on as it would be under systemd.
That would have lost real-time priority wherever the limit for it cannot be raised, so `CAP_SYS_NICE` is passed on if it is held.
The nodes share one user, as they did under the separate units.

## Memory

Alone, an agent or forwarder may take 70% of a container, and a relay 35%. Together that is 210%. `HeapShares` sets aside 96 MiB beside each heap and gives each 64 MiB, and divides the rest 1:2:6 between a forwarder, an agent and each relay.

| With a limit of 1,024 MiB and one box | Supervisor | Forwarder | Agent | Each relay | Monitor |
|---|---|---|---|---|---|
| Limit of the heap | 64 | 72 | 82 | 116 | 64 |
| PSS, with no class archive | 62 | 152 | 99 | 151 to 169 | 58 |

The shares have not been tried under a heavy load.

## The package

jdeb makes it from the release archive, so the two cannot differ. That adds 9 s to the build. Its scripts restart nothing, against Debian's custom, since an unattended upgrade of three controllers would lose the quorum.

The walk-through now takes one command on each site's machine, and seven others, besides installing the package and making the bridges. Its test took 158 s when it first made the class archives, and 90 s without those or rehearsals, on three busy cores.
Its certificates last two minutes, and 90 viewers then change channel until all those have expired. That adds 125 s, and in its first run all 17,329 requests were admitted. `EnrolmentIT` alone had shown this only for nodes started by hand.

The container's test found that JNA prints a stack trace at every start if `/tmp` is read-only, though it needs no file there.

A failure of `LauncherIT` showed that the class archive's name could change by itself. The name summed `ls -l lib`, whose first line counts blocks, and ext4 had given a library of 60 MB one block more than its data needs. The listing now has neither that line nor counts of links.

## What the tests cannot run

- **systemd as process 1.** A stand-in reads the installed units, and applies their user, capabilities, signals, restarts and read-only root. `systemd-analyze verify` checks the files. Their limits, and so real-time priority under the unit, are untried, as is a boot.
- **A container engine.** The root is really read-only, but the limit on memory is only shown to the JVMs, in a cgroup's files.
- **ssh and apt.** The hosts are entered with `nsenter`, and the package is installed with `dpkg`.
