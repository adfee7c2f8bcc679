# Files that change under a running node

## The problem

A model's tests of odd hosts found two faults in the ports table. An export that had written only its heading was taken for an order to darken every line. A table with one bad row was refused with a single log line, and then
stopped the forwarder for good at its next start, with the status that systemd never restarts. A node's keys and an agent's web certificate had the second fault too. Each of the three had its own code for "keep the earlier one, and log once".

## The design

`LiveFiles` is that code, once. It compares the files' hashes, keeps the last good value, and holds the cause of a refusal until the files are mended. The platform lists those causes, and each kind of node carries them to `status`.
A standby and a monitor have no vitals of their own, so theirs travel through the forwarder. `safe-to-restart` says no about a node that has refused a file.

| Question | Options | Chosen, by reasoning |
|---|---|---|
| What does a start do with a refused file? | Stop; use a saved copy | The forwarder saves the ports table in its data folder, and starts with that. Keys are not copied: an agent has no folder, and a copy would put keys into backups and bring retired ones back. Their alarm comes within seconds. |
| When is a readable table a failed export? | When it is empty; when it drops a viewer who is watching; when it has lost over half of its viewers | The last. At first only the sizes were compared, and a model tester darkened a site with another site's export. An export that is cut off is not empty, and dropping one subscriber who is watching is ordinary work. One that is cut off in its second half still passes, so write the table under another name and rename it. |
| How does an operator drop most lines on purpose? | A flag; a restart; steps of a half; copying the table over the saved one | The copy. A flag stays on and is forgotten, and a restart would let the bad export in whenever the machine reboots. |
| Does one bad row refuse the table? | Yes; skip the row | Rows that mean something clear are read: a blank cell, an exact repeat, `1001.0`. Any other still refuses all, since `1.23457E+11` or two ports for one viewer would darken somebody in silence. |

## A wrong guess

The monitor's refusal first had the forwarder's alarm name. `status` merges one node's alarms of one name, so the forwarder's own hid it, and `UnusualHostsIT` failed. It would also have forbidden a restart of the forwarder. It has its own name now.
