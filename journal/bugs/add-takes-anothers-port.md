# `cluster add` took a port of another controller

**Found by** the model tester `upkeep`, by reading, as a lead.

**How it showed.** `HOST:PORT` takes three ports. With a controller at `a:7400`, `cluster add a:7401` was confirmed. The newcomer could never listen, and agents and profiles were given a site port that is really the other's API port.

**Cause.** `keys create` compared all three ports of each controller, and `cluster add` only the peer ports. The rule was written twice.

**Fix.** Both use `Member.requireOwnPorts`. The first idea was to put it in `Edit.add`, but a restore uses that too, and would then have refused a backup of 0.4.0 that lists such a newcomer.
Only a running cluster's `Edit.admit` checks. It compares the newcomer with each member alone, so an old clash between two others does not block it. Two names for one host are not noticed.

**Test.** `MembershipTest.aNewcomerMayHaveNoPortThatIsTaken`.
