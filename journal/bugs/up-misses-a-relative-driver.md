# `up` did not find a driver from its file's folder

**Found by** the `orders` tester, a model (orders-16).

**How it showed.** `driver: ./x.py` never started.

**Cause.** Only options of the type `Path` were resolved, and a driver is text, since it may be a name in `PATH`.

**Fix.** A program whose name has a slash is a path, as in a shell.

**Test.** `SiteFileTest.aDriverIsFoundFromTheFilesFolderUnlessItIsABareName`.

**Cost.** None.
