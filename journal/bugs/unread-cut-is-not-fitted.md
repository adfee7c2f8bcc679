# An uplink that shrank with no reading was not fitted

Boxes lost 89% of their pictures for 55 s, while the site was `ok`, `why` said "at its goal" and `report` said that the uplink had room. A model that played an operator's engineer found it.

Only a paced viewer's own reports could answer upstream loss. A box's reports come from the relay, which sees only the line, and a player that knows its bandwidth had that loss taken off. Nothing counted the damage. The simulation could not show it, since each of its cuts came with a reading or a declaration.

The forwarder now [infers a reading](../inferring-a-reading.md). The tests are `CongestionControlTest`, `CongestionRunTest` and the mix `congestion`.
