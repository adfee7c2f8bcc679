# Arguments were garbled under a locale that is not installed

**Found by** the model tester `desk3` (`locale-named-but-not-installed.py`). ssh passes on `LANG=en_US.UTF-8` to a server that lacks it, and `config validate zürich.yaml` failed.

**Cause.** The launcher read the variables' text, and not whether the locale loads.

**Fix.** It asks `locale charmap`, and takes `C.UTF-8` if that says ASCII or complains. Looking only at the answer was not enough: with a missing `LC_TIME` it says UTF-8, while Java falls back to ASCII for everything.

**Cost.** One more small process at each start.

**Test.** `LauncherIT.argumentsKeepTheirLettersWhereNoLocaleIsSetOrInstalled`.
