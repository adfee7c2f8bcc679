# Half an emoji stopped every controller for good

**Found by** the `desk` tester, a model. `PUT /v1/config` had two channels named `Sport \ud83c` and `Sport \ud83e`. All three controllers exited with "channel Sport ? is defined twice", and again at every start.

**Cause.** The configuration was checked as Java strings, which differed. Protobuf writes an unpaired surrogate as `?`, so the committed bytes held one name twice, and every replica compiled those.

**Fix.** There are three parts.

- JSON values, map keys and the names in a network file are refused if they hold half a character.
- `ClusterOperator.encode` is now the only way from settings to bytes. It parses the bytes again and compiles what it reads, so any other difference between memory and disk is a 400 too.
- A controller that finds a committed configuration which does not compile runs the one before it under the same number, and logs an error. That call was never answered, so not making it breaks no promise. The next change of the settings saves the repair.

I first meant to rename the colliding channels. Falling back covers every configuration that does not compile, and invents no name. My first version compiled each new configuration twice on the cluster's loop, once as a trial; it now compiles once.

**Tests.** `UnrunnableSettingsTest` shows the refusal, and commits the bytes underneath the check to show the start. `AcceptedChangesTest` makes every writing call with seeded odd values, then restarts, backs up and restores.

**Cost.** Each change of the settings is parsed once more. The fallback raises no alarm, only the logged error.
