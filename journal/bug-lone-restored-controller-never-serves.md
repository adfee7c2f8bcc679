# A controller restored without all others waits for them

**Found by** the `controller-fixes` tester, a model. It is open, and no fix has been tried.

A cluster of one now waits for every address in `--peer`, and `DirectoryCheck` does not know that the restore left those out. It serves once it is started without `--peer`, which the manual says. The tester proposes recording those addresses as gone. 0.4.0 serves.

**Test.** `lone-restored-controller-never-serves.py` in `tools/known-bugs`, which is expected to fail.
