# One line's IPv6 joins darkened the whole site

**Found by** the `network` tester, a model.

**How it showed.** A box without a ticket reported 66,000 IPv6 groups. The kernel's table filled, it turned snooping off, and every line lost its picture until an operator turned it on again.

**Cause.** IPv4 and IPv6 share `mcast_hash_max`, and the rules let all MLD in. Without snooping the forwarder closes the lines to flooding, and it never turned snooping on again.

**Fix.** Three things together. The rules limit each port's MLD reports, the uplink's too, to 1 kB a second after a burst of 64 kB. The kernel forgets a group after 260 s, so one port can hold about 21,000 entries at most. The forwarder raises `mcast_hash_max` to what 1,024 such ports and TV need; it is only a limit, and costs no memory. And it turns snooping on again if it finds it off.

**Not chosen.** `mcast_max_groups` on each port is the obvious tool. But it needs Linux 6.3, where the manual promises 5.10, and by the kernel's source it counts the forwarder's own entries too, so a box that filled its allowance would block its line's next channel. Dropping all MLD would break neighbour discovery, since a bridge with a querier sends a group only where it was reported.

Left to itself, nft 1.0.6 guards `icmpv6 type` with the frame's outer Ethernet type, which a VLAN tag changes. The rule names `meta protocol` for that reason.

**Test.** `KernelStateIT`, story `oneLineCannotTurnSnoopingOff`.

**Cost.** A port with more than about a thousand IPv6 hosts behind it may lose reports. A hostile line can still cost the kernel some megabytes, and make each reading of the table longer.
