# The forwarder reads its own uplink

## The problem

In a pilot of three sites, each ran a monitor only to read the interface that its forwarder already named as `--uplink`. That cost a JVM, a certificate and a unit for each site. A site whose operator left the monitor out saw no cut at all.

## Sharing the logic

`UplinkReader` now holds what `MonitorCommand` did with its gauges. The monitor gives its readings to a TLS link, and the forwarder gives them to the site's lane.

Two other ways were considered and not built:

- **The forwarder dials itself with a monitor's certificate.** Nothing in the forwarder's logic would change, but no existing forwarder has such a certificate, so it could not be the default.
- **A link in memory that poses as a monitor's.** It would reuse more code, but the heartbeats, the fence and the test for late readings mean nothing within one process.

## Whose reading counts

The first idea was the rule for several monitors: the lowest counts. That would cut a site at its upgrade, if its monitor had been told to allow more than the default:

| The monitor has | It allows, of 1,000 Mbit/s | The forwarder would allow |
|---|---|---|
| `--tv-share 1` | 1,000 | 940 |
| `up0/unshaped`, beside a policer of 100 that TV does not pass | 940 | as little as 94 |

So a monitor takes the place of the forwarder's reading, even while it is down and its last reading stands. `OwnReading` holds that rule.

A monitor that knows of no limit leaves nothing on the disk. A stored mark that a site has a monitor would not help at the upgrade, since no old folder has one. So the forwarder waits 10 s before its reading first counts, where a running monitor dials within 250 ms. Once its own reading is on the disk, a restart waits for nothing.

The reading is saved under the name `(forwarder)`, not that of the certificate. Otherwise a machine that enrolled anew would be held to its earlier self's reading for ever.

A monitor refuses to start on shapers that it cannot judge. A forwarder that did so would fail at an upgrade, so it takes the highest rate that the shapers may allow, and raises `monitor_silent`.

## What it costs

A site with no monitor, whose budget is above 94% of its uplink's speed, is lowered to that. `--read-uplink none` keeps it as it was.

## Figures

One viewer watched at one site, on three cores of a busy machine. The time runs from `ip link set up0 down` until `tiercast watch` printed that it was parked. Each run had a new forwarder, and the two ways took turns.

| Read by | Milliseconds |
|---|---|
| The forwarder | 9, 13, 10 |
| A monitor of release 0.5.0 | 11, 14, 10 |

So saving the TLS hop gains nothing that can be measured. The gain is a process of 58 MB, and one thing less to set up. In each run the budget named the right source, so the old monitor did take the forwarder's place.

The first trial seemed to hang. It waited for the viewer's top tier between cuts, which the hold-down after repeated cuts rightly delayed.
