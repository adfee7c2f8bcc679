# Hosts that differ from ours

A model ran 0.5.0 on machines with ordinary oddities, and each find stood for a kind of fault. These are the choices; none was timed.

| Seen | The kind | What we did | What we did not, and why |
|---|---|---|---|
| A container's heap setting lost to `-Xmx4g`, a collector in `JAVA_TOOL_OPTIONS` stopped every command, and a controller did not start with `-Xmx1g`. | Defaults written as orders | The limit is a share of the memory with a cap. The launcher leaves out any default that the environment replaces. A controller sets its soft limit to half of the real one once it runs. | Repeating `JAVA_TOOL_OPTIONS` after our options would load a Java agent twice. |
| With a read-only temporary folder a node lost epoll and real-time priority, in silence. | A fallback that nobody hears of | Netty's libraries are unpacked in the installation, as JNA's already was. Every reason for going without priority is logged. | |
| After a failover to a tunnel that drops large packets, a site was `ok` until its first large message, and then cut off for good. | Liveness judged by small packets | A dialler asks for segments of 1,220 bytes, which binds both ends. By calculation that adds 1% of headers on Ethernet. Loopback is exempt, but a network with jumbo frames loses them. | `tcp_mtu_probing` is a setting of the machine, at both ends. Shrinking segments only after a stall needs a state for each peer, and cuts the site off once. |
| A controller whose name is 127.0.1.1 in `/etc/hosts` listened where nobody could reach it. | One name both to listen and to be found | That address, which Debian gives a machine's own name, means all addresses, for every listener. Any other name on loopback gets a warning. | Widening every name on loopback would open ports that someone had kept local on purpose. |
| Only a name's first address was dialled. | The same | Links and the operator's commands try each in turn. | |
| A box that booted in 1970 logged "General OpenSslEngine problem". | A wrapper's message in place of the cause | The root cause is logged, with this machine's date if it is about a certificate's dates. | Refusing to start would keep the node down after its clock had been set. |
| Two failing callers filled the log by taking turns. | "The same as the last line" | `RecentLines` admits each line once in ten minutes. A caller that sends nothing is not logged. | |
| Dates followed the locale. | | The JVM's locale is fixed, which also covers digits and letter case. | |
| OpenAPI called signed 64-bit times `int32`. | A default arm | The switch names every type. | |
| Three metrics broke Prometheus's naming rules. | Public names made from inner ones | They are renamed, and a test applies the rules to all. | Keeping the old names too would keep the linter failing. |
| "Sport Mobile", "Sport SD" and "Sport HD" made a channel "Sport Mobile". | | The channel takes the words that its entries share. | `tvg-name` often names the tier as well. |

## Tables

`80%` is now read in a share's column, and `1001.0` as a viewer's number. We then ran 65 rewritten forms of the example's sites and 67 of its viewers. None was misread, and each refusal named its line.
A blank `tv_share` among filled ones is still refused on purpose: it may be a merged cell, and reading it as the default would give TV that site's whole uplink.
