# Without a locale, a name with an accent was garbled

**Found by** the `desk` tester, a model, as a lead.

**How it showed.** Under `LANG=C`, as in cron, `tiercast site Süd` said that no site is named `S??d`. A cut of such a region failed the same way.

**Cause.** Java 17 decodes arguments and file names by the locale, whatever `file.encoding` says.

**Fix.** Where the locale is unset, `C` or `POSIX`, the launcher uses `C.UTF-8`.

**Test.** `LauncherIT.argumentsKeepTheirLettersWhereNoLocaleIsSet`. Its command printed the garbled name before the fix. There is no cost.
