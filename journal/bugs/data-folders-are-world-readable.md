# Any local user could read the master ticket key

**Found by** the `upkeep` tester, a model.

**How it showed.** Under a umask of 022, the user `nobody` read the key in a controller's `directory` and `keepers.snapshot`. A forwarder's files were as open.

**Cause.** `RealDisk` created files with the default mode.

**Fix.** It creates them with mode 600, and gives that mode to any file that it opens or renames. So an existing folder is mended at the next start. If a mode cannot be changed, the node warns and runs on.

My first plan, and the tester's, was mode 700 for the folder. But the disk is opened before anything has checked that the folder is a node's, so `init --data /etc` would have closed `/etc` and then refused. Changing every file in the folder has the same flaw.

**Test.** `RealDiskTest`.

**Cost.** A backup job that reads data folders as another user needs more rights. A `.damaged` file that an earlier release set aside is never opened, and keeps its mode.
