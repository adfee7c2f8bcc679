# The tables of tickets and of ports read one export differently

**Found by** a model tester. An export with a row for each of a subscriber's packages gave two tickets with one package each. A ports table took the package `sprot` in silence.

**Fix.** Both tables read empty cells through `ExportCells`, leave out rows without a viewer, and name the line of a viewer that is listed twice with different contents. An upload names the packages that the network lacks.

**Not chosen.** Joining a viewer's rows would break the rule that the output has a ticket for each row. Refusing an unknown package would stop a table that is uploaded before its network, which the last release took.

**Tests.** `TicketTableTest` and `PortsCallsTest`.
