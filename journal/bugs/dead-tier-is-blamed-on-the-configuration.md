# A dead tier was blamed on the configuration

When an encoder stopped, `why` explained the move by "the configuration changed". A model that played an operator's engineer found it.

The planner gets dead tiers and charges as a changed lineup, and named every move that a new lineup forces `CATALOG`. So an encoder's return was misnamed too. `MoveReasons` now tells these apart, as `TIER_DEAD` and `STREAMS_CHANGED`. Viewers are still told `CATALOG`, so their protocol is unchanged. The test is in `UnavailableTiersTest`.
