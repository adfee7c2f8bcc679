# Finds of warden (45203f0f)

Run each as `iso CORES python3 SCRIPT LAUNCHER [--control]`. They use `fleet.py` and the copy of the project's rig in `tools/`. Outputs are in `out/`.

## warden-1: a controller that lagged over a change of ticket keys refuses healthy sites for good, and asks the operator to trust the retired key (new in 01691df9)

- **Harm:** wrong answer, and a way into a hole. Nothing was lost or restored. Long after the controller has caught up, `status` says "0 of 1 connected", CRITICAL `site_cut_off` ("joins and channel changes are refused") and CRITICAL `agent_refused` ("run 'tiercast access trust-retired-keys'"). Joins are in fact admitted, by way of the other replicas. So whoever has just retired a stolen key is told to trust it. It ends only when the link does (an agent's restart ended it).
- **Promise:** S1, O5, X11; on-call.md, `agent_refused` (expected only "if the cluster has lost a change of ticket keys, or the site was away during one").
- **Takes:** one of three controllers is cut off from its peers, but not from the agents, for 40 s (hellos come every 30 s), while the key is rotated and the old one retired.
- **Cause:** `LinkLane.route` calls `LostSettings.needsTrust` with this controller's own stale `fleet`. The site's keys are newer, and the only key that both know is one that the site calls retired. `SealDoubts` is never cleared or judged again: `beat` drops the link only while retired keys are trusted. Doubts should be looked at anew when the settings change. The same holds for every other way in which a doubt becomes moot.
- **Script:** `lagging-controller-refuses-sites-for-good.py`. 2 of 2; the control (retire after the healing) passes, 1 of 1. A controller that was down meanwhile caught up before the first hello (1 run).

## warden-2: `access grant` with a controller's key alone fails at random in a cluster of three

- **Harm:** other (lock-out, with a misleading error). It says "the token is not one of this cluster's, or was revoked".
- **Promise:** security.md: the command signs "with a controller's own key if it lies in that controller's folder", and "`tiercast access grant` works with such a key alone, whatever token the profile has".
- **Takes:** a restore that has lost the operator's token, and a profile in `controller-N/`. Also fails, always: a profile in `keys/` whose token is valid but read-only, such as `keys/read-only.json`, which is the one profile that still works there (403).
- **Cause:** a permit of controller N is valid only at N (`ApiServer.hasKey`). `HedgedCall.ask` ends on the first 401 from any other, and `OperatorClient.call` asks them in random order, twice with `--profile`. `ApiAuthorizer.authorize` lets the key stand in for a 401 only, not for a 403.
- **Script:** `controllers-key-regains-access-by-luck.py`. 6 of 6 grants failed there, and 5 of 6 in `regain.py`; with `keys/ca` (the control) 0 of 2.

## warden-3: an agent with over 30 sites no longer starts if its JVM options open a port (new in 6b20adb0)

- **Harm:** crash at every start (exit 1, "Port already in use"), so its sites have no agent after the upgrade. It is also true of any `-javaagent` exporter or debugger that listens (from reading).
- **Promise:** S5, I3; `TIERCAST_JAVA_OPTS` and `java_options` are the documented way to give JVM options.
- **Takes:** 31 sites, no `-Xms`, and `-Dcom.sun.management.jmxremote.port=9010`. No fault.
- **Cause:** `ProcessImage.replaceWith` calls `execvp` with every descriptor open, and Java's sockets lack close-on-exec. The second JVM meets the first one's listener. Mark the descriptors above 2 close-on-exec first.
- **Script:** `large-agent-cannot-start-with-jmx.py`. 2 of 2. It passes with 30 sites (`--control`), and with 31 and no JMX (`--plain`).

## warden-4: a site that was removed while unreported shuts out all granted tokens, and every plain apply, after each later restore, and cannot be given up

- **Harm:** hang and wrong answer. Every site of the network has reported and `status` has no alarm. Yet the backup's tokens (pollers, the subscriber system, Prometheus, operators) get 401 "not every site has said...", so no pushed reading or ticket gets through. Each `config apply` is refused for "sites 1 have not reported", a site that is not in the network. `--give-up-unreported` lets that one apply through, and changes neither.
- **Promise:** U4 ("A backup's tokens work once all sites have reported"), U14 (refused "until all sites report, or `--give-up-unreported`"), O5.
- **Takes:** a cluster that was restored once, however long ago. Then either a site is added and removed before it has an agent, or (`--dead`) a site that never came back is given up and removed, as the manual says. Then a restore of an up-to-date backup. From reading, a `cluster recover` does the same to applies.
- **Cause:** the removed site's `SiteOrigin` keeps `unheard`. `SiteOrigins.inDoubt` counts it again as soon as a new generation passes its `config_version`. `SiteOrigins.onConfig` dates only the sites of the old or the new network, so giving up never reaches it. `RestoredTokens.haveReported` needs `inDoubt` empty, and `site_unreported` lists only configured sites. (Steward's lead.)
- **Script:** `removed-site-keeps-tokens-in-doubt.py`. 2 of 2, and 1 of 1 with `--dead`; the control passes, 2 of 2.

## warden-5: a finished `cluster replace` or `cluster remove` fails when it is repeated

- **Harm:** other, minor. Both exit with 2, "the cluster has no controller 2", so a job that missed the first answer fails for good. Nothing is changed.
- **Promise:** R11; operations.md, "These commands survive any crash, and are safe to repeat" (if "safe" means only harmless, say so there).
- **Cause:** not traced; the removed id is treated like one that never existed. (Steward's lead.)
- **Script:** `finished-removal-cannot-be-repeated.py`. 1 run, both commands; the first, unrepeated call exits 0.

## warden-6: a standby that alone has lost the forwarder refuses requests as FORWARDER_DOWN at a healthy site (new in ff8f003e)

- **Harm:** wrong answer. Owner, forwarder and controllers are well, and the site is `ok`. The shipped Java client gets final refusals with a false reason, 6 or 7 in a row, **after** its path to the owner is back. No refused request took effect.
- **Promise:** S1, G17, A2; standby.md gives `FORWARDER_DOWN` from a standby only if the owner "fails with the forwarder". viewer-protocol.md still says that `stands_in` "means that your agent has failed while the site is cut off".
- **Takes:** the standby's link to the forwarder is down, and a viewer's datagrams to the owner are lost for about 1.5 s during a request.
- **Cause (from reading):** `OwnerFailureDetector.isBlind` is now true on `missesForwarder()` alone, though the controllers still hear the owner. `StandbyAnnouncer.isGuest` takes the viewer in for 2 s, and `AgentSite.obstacle` refuses its next requests from the standby's own view. A guest's request should stay `PENDING`, or be redirected, while the owner is not known to have failed.
- **Script:** `blind-standby-refuses-for-a-healthy-site.py` (needs `classes/`, from `Zap.java`). It showed in 4 of 4 runs with losses of 1.1 to 1.8 s, once or twice a run; one run with 2.5 s did not show it, nor one with the Python example. The control passes, 2 of 2.
- **Worse with another client:** `blind.py` has ten of the independent check's viewers, changed only to set `waiting` as the page says. They bounce between the two agents at the speed of the round trip (117,406 and 41,412 moves in about 90 s; control 0), 82 and 91 requests are refused as `FORWARDER_DOWN`, and requests are still open 5 s after the loss has ended. It looks as if the viewer checks in with its former agent, whose Redirect of an equal epoch it must follow, and is then called back by `stands_in`. The Java client does not loop, and I have not ruled out that this viewer misreads the page.

## The changed tests and promises (76bf9f2f..45203f0f)

| Test | Verdict |
|---|---|
| `RestoredTokensTest`: `aRecoveryRevokesATokenAgainButLocksNobodyOut` | Stricter on revocation. "Locks nobody out" now rests on `RestoredClusterTest.aKeyGrantsAToken...`, which is **weaker**: it plays a restore and no recovery, with `keys/ca` only and raw HTTP. It misses warden-2. |
| `aRestoreWithOnlyTheFoundingTokenLocksNobodyOut` (expected failure, deleted) | Fairly replaced by `tools/limits/restore-after-keys-and-tokens-were-replaced.py`, though that has one controller. |
| `OffersTest.aRetiredKeyVouchesForNothingNewAndNotForEver` (deleted) | As strict, in sum: `aTrustedKeyVouchesForNothingThatIsNewerThanTheLoss`, `trustEndsByItself` and `assertRefusesTheThief`. Its "genuine while a site is awaited" is given up on purpose. |
| `OffersTest.aSiteComesBackUnderARetiredKey...`, `LostDeclarationsTest`'s cases with `assertKeptUntilTrusted` | They now need trust, which follows the design. They are stricter on what is kept meanwhile. |
| `LostDeclarationsTest`: the thief's two cases (`cluster.run(10_000)` for `await("the opening")`) | **Slightly weaker.** Nothing shows any more that the forged table was looked at, so they pass if the agent never connects. Assert the refusal's message, as `assertKeptUntilTrusted` does. |
| `RetiredSealsTest` | Stricter: one expected failure now passes, and the remaining one is narrower. |
| `DatagramBacklogTest` | The old case keeps its bound, but the shared loop now fixes `untilNanos`, which looks harmless. `ApiAuthorizerTest`, `SetupTest`, `ThreeControllers`: signatures only. |

No test has a controller whose settings lag (warden-1), or a standby that is blind beside a healthy owner with a zapping viewer (warden-6).

Weaker in the documents:

- U2: after a lost change of ticket keys, sites no longer come back by themselves. They take no requests or budgets until an operator acts. That is stated, and is the fix's price.
- "A recovery never revokes the last operator token" is gone, and its replacement holds only with `keys/ca` (warden-2).
- Any cluster that was ever restored gives a token for a key alone, for good (`generation != 0`). security.md does not say that it never ends.
- Two known issues became remarks without a fix. "Nine controllers did not keep up" is now "More than three controllers have not been measured", and the measured row is deleted. The half-second spin moved to internals/site.md. I did not read the journal's reasons.
- README still lists the `restore --revoke` hole as open, though steward's script now passes (1 run). It also lists the moved site's old agent, for which `SettledOffers` looks like the fix; I did not rerun that script.

## Covered without a find

The cores were crowded, and there was no heavy load.

- History (`hist.py`, one run of 18 minutes, over the hour's merge): 4,821 admitted requests, with 2 replacements, an add and remove, an empty disk, and 5 kills, stops or pauses. The followed stream and three controllers' streams had the same 5,674 events, with no gap, repeat or loss. 60 of 60 `why --at` were right.
- Upgrades from 0.5.0 and 0.6.0 in the changelog's order (`upgrade.py`, once each): three controllers and a standby, under a cut. Each was followed by a restore of the old release's backup past a retired key, with the owner killed while refused.
- Steward's fuzzers, trusting only when asked: 12 losses in finished runs of `fuzz.py` and `fuzz2.py` (one was a recovery from a stale survivor), and 8 steps of `fuzzup.py`. One more run ended because the harness had retired its own player's key.
- Once each: a restart of all controllers after a change of keys; a renewed and revoked controller's old key regains nothing; an agent of 31 sites starts again and ends on SIGTERM.

## Not tested, and leads

- The alert rules were only read, and never run in Prometheus. After a restore the manual's `prometheus` token waits for the sites, so `agent_refused` cannot alert, and `TiercastNoQuorum` should fire instead. operations.md names only pollers and the subscriber system for `--keep`.
- In one run of `blind.py`, a request was answered `ADMITTED` and the history has no event for it (viewer 4, `out/bl`). It did not repeat.
- warden-1 at two controllers in turn, and then the third's failure, may leave a site unserved.
- A controller that misses the whole minute of trust keeps its links' doubts.
- A large agent reads its arguments twice, so `--config` from a pipe should fail.
- `why --at` for a departed viewer after a recovery (steward's lead).
