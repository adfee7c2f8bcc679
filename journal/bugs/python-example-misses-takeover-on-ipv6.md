# Over IPv6, the Python example does not follow a takeover

**Found by** the tester `couch`, a model, as couch-4.

**Cause.** It looked every name up for IPv4 alone, though its socket was an IPv6 one, and it takes a failed send for a lost datagram.

**Fix.** It takes those of a name's addresses that its socket can reach. A first name that has both kinds still gives an IPv4 socket.

**Test.** `test_it_takes_a_names_addresses_of_its_sockets_family` in `test_viewer.py`, seen failing.

**Cost.** One more look-up at the start.
