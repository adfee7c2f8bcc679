# A standby's outdated link reading replaces the one that the controllers have stored: a cut is lost, and a withdrawn reading returns

**Found by** the tester `witness`, a model, as witness-10. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/witness`.

- **Harm:** lost data, and a site far above its link.
- **Promise:** promise 2, with "A link's last reading is a declared budget ... until it is replaced or withdrawn"; S2, S3, L8. It is not the known overspending of an old disk: it lasts after the new owner has opened the site under a quorum, and the API shows the wrong figure.
- **Takes:** the standby has lost its link to the forwarder. Meanwhile a monitor reads a cut and stops, or a reading is withdrawn. The owner and the forwarder then fail together, and the forwarder returns on an empty or old disk.
- **Seen,** with the real `tiercast monitor`: the API's budgets were [5000, 100000], and 16 s after the recovery are [18000, 5000]. Site 0 carries 15,000 on a link last read at 5,000. It shows with an empty disk and with `--old`. It does not with `--control`, `--kept` or `--owner-lives`, nor with `--no-standby`, where every copy at the site is lost and the log mends it. `readings.py LAUNCHER 2 10 clock` had 14 wrong sites in its 3 rounds of this kind.
- **Cause (by reading):** `KnownReading` stays "measured" after the agent loses its link, and `take` ignores the restarted forwarder's assumed reading. `SiteLink.follow` consults the log's readings only if `restsOnDisk`, which is false for a standby's own copy, however far the log is ahead. The opening so writes the old reading over the log's, and `SiteReadings.onHandedBack` has given it to the forwarder.
- **Script:** `stale-standby-loses-link-reading.py` (needs `iso`, for a veth; control: the standby keeps its link).
