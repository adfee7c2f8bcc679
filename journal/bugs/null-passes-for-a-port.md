# An export's `NULL` passed for a port

**Found by** the `nightshift` tester, a model (nightshift-5).

**How it showed.** Three viewers of four got the port `NULL`, and all the package `null`, past the guard against failed exports. A site whose rows all had empty ports kept its old table, and the upload said nothing of it.

**Cause.** `PortsReader` took any text for a name, and dropped half-empty rows before it read their site.

**Fix.** A database's marks count as empty cells, as do a few more in the column of ports. A half-empty row still names its site, so the guard judges that site too.

**What was left.** Packages are still not compared with the network's, since a table may be uploaded ahead of the network that defines them.

**Cost.** No port can be called `NULL`, `N/A` or `-`.

**Tests.** `PortsReaderTest.aDatabasesNullsAreEmptyCells` and the test after it.
