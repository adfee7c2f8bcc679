# The lab in detail

[The manual](../../docs/lab.md) says how to run it.

## How faults are made

| Fault | Made by |
|---|---|
| `kill`, `pause` | SIGKILL, SIGSTOP. An `old` disk is copied once the first audience has joined, with the node stopped for that moment |
| `round_trip_ms`, `isolate`, `cut_off`, `degrade` delays | TCP proxies in the runner. They hold bytes and closes silently and deliver them afterwards, as TCP does across a partition. `isolate` from `all` includes the operator's client. A degraded agent's datagrams are not delayed |
| `cpu_share` | `taskset` moves the process to one core, and signals stop it for part of every 10 ms. In the simulation each task takes 0.1 ms divided by the share |
| `degrade` of disk or clock | A wrapper around the node's disk and wall clock, which only the lab's processes have |

A fault that is still on when the scenario ends is undone then. The run waits up to 30 s for requests to
settle, or up to 4 minutes while their number keeps falling, then reads every ledger from the controllers. It fails if a fault could not fire, such as a pause
of a node that is down, if a declaration is never answered, or if a node dies by itself.

## Across machines

Make the keys once, and copy the folder and the scenario to every machine. The runner turns away viewers whose scenario differs from its own.

```sh
tiercast keys create keys --controller c0:7100 --controller c1:7100 --controller c2:7100
```

Run the same command on every machine, changing only `--as`:

```sh
tiercast run scenarios/peak.yaml --as s1 --keys keys --out run \
  --runner r --controller-hosts c0,c1,c2 --site-hosts s0,s1,s2,s3
```

Each site host runs an agent, a forwarder and their viewers, and the standby of the host before it; a lone site host's standby is on another of the machines. The runner plays the operator, keeps the other
machines' histories on its own clock, and prints one checked summary. Site hosts exit when the run ends; stop
the controllers yourself. Each machine's `usage.csv` has its own CPU and memory.

Each machine plays the scenario's faults on its own processes and wires, at the runner's time, which it reads from the
port below `--port`. The runner starts only once every machine follows it, and a machine ignores a runner that has
already started, such as an earlier run's. A fault cannot name `leader-of-site-N`, or use an old disk. `isolate` spares the operator's client.

With a scenario that has no faults, you can cut the power or the network yourself, and time it with `--start-at`. The
runner then records a controller that stops answering as a fault. To bring one back, repeat its command: it resumes from
the disk in `--out`. For a new run, use a new folder. Set `round_trip_ms: 0` if the network has its own delay.

## The simulated audience

Each viewer runs the [real client](../../docs/client.md) with its own ticket, and sends its own datagrams whatever the cluster does.
The audience is split into *shares*, each a `tiercast viewers` process. A share's threads each play some sites.

```
tiercast viewers storm.yaml --name east --route 0-29=site1:7500,site1:7600 \
    --keys keys/monitor --ticket-keys keys/ticket-keys.txt --runner lab1:7099
```

A share measures its clock against the runner's four times a second. Times from different machines agree to within
a millisecond, plus half of any difference between the two directions' delays. Without `--out` it sends its history to the runner as it goes.

Where it differs from real viewers:

- A thread's viewers share one UDP socket for each agent port, and one more for every 2,000 viewers of its largest site. A storm can overflow it, which shows as 30 ms or more of
  extra waiting, unless `net.core.rmem_max` is some megabytes.
- Sending is bundled (UDP segmentation offload), so an agent's datagrams arrive in small bursts, a millisecond apart.
- The first audience joins as fast as it is answered, with at most 2,048 joins under way on each thread. Joins pause while the lab is 50 ms late.
- A paused forwarder is noticed by its silence, so the first second or so of a pause is not counted as lost.
- A viewer with 16 requests waiting stops changing channel.

## The history

`history/` in a run's folder holds what `tiercast check` and the summary are worked out from. The schema is
[history.proto](../../testing/checker/src/main/protobuf/tiercast/history.proto), and `History` reads it.

| File | Holds |
|---|---|
| `run.history` | The catalog and sites, the window, declarations and their answers, faults, changes of leader, the controllers' ledgers at the end, CPU and memory |
| `part-NAME.history` | For one thread's sites: requests, answers and assignments, the forwarders' deliveries and counters, the true uplink, and a last tally of viewer-seconds |

A file is `TCHS`, a version byte, length-delimited protobuf events, and a zero length. One without that end, or of another
version, is refused. A site is in one part only, so parts are judged in parallel. Reports are not kept, but for a viewer's last
eight with each move that could rest on them.

## The baselines

| Rule | What it does | Stands for |
|---|---|---|
| `tiercast` | The product's [link filter](link-filter.md), [planner](../../docs/planner.md) and ledger | |
| `naive` | The highest tier under the last sample. Under shortage, one bitrate cap for the site. | Grouping by bandwidth alone |
| `player` | The lower of two exponential averages (half-lives 2 s and 5 s); up at 0.85 of it, down at 0.95; 8 s between switches; phones capped at 2,500 and tablets at 4,500 kbit/s. The same site cap. | An adaptive player's defaults, tuned by an operator |
| `player_tv_capped` | `player`, with TVs capped at 9,000 kbit/s | |
| `player_at_goal` | `player`, with each viewer capped at its own cheapest tier at goal | A player that knows Tiercast's scores |
| `router` | Tiers as in `player`. Groups are admitted in priority order, and the rest go dark. | Multicast admission control |
| `optimum` | The exact best plan on the true links, at 12 to 60 sampled moments | The limit |

## The score's accuracy

Against people's ratings in the Waterloo SQoE-IV database (Duanmu, Liu, Li, Chen, Wang, Wang and Gao, IEEE DataPort 2020,
CC BY 4.0), for plays without stalls. A play's score is the mean over its chunks, with k = 1.

| Screen | Plays | Pearson | RMSE | Mean error | Pearson of log bitrate alone |
|---|---|---|---|---|---|
| Phone | 342 | 0.76 | 0.42 | +0.08 | 0.71 |
| HD TV (d = 3, H = 1080) | 344 | 0.79 | 0.46 | -0.07 | 0.77 |
| UHD TV | 341 | 0.78 | 0.78 | -0.61 | 0.76 |

```sh
./mvnw -Dquick -pl :tiercast-config -am test -Dtest=WaterlooCheck -Dratings=FOLDER
```

The ratings are not in this repository. FOLDER holds `waterloo_sqoe4_sessions.csv` (columns `test`, `device`, `codec`,
`stalls`, and `mos` scaled to 1-5) and `waterloo_sqoe4_chunks.csv` (`test`, `bitrate_kbps`, `height`, `fps`).

When the formula was fitted, it gave Pearson 0.89 and RMSE 0.51 on 600 clips of AVT-VQDB-UHD-1 with each source held out,
and 0.87 and 0.46 on 122 INRS clips with packet loss, in sample. No command here repeats those two.
