# A short rule ended a long one

**Found by** the `orders` tester, a model (orders-14).

**How it showed.** A rule for three hours, and then the same for three seconds, left no rule. The manual says that rules add up.

**Cause.** So that a call could be repeated, a rule replaced any that differed only in its end.

**Fix.** Of two such rules the longer is kept, which is their sum. A repeat still adds nothing to the list.

**Test.** `ChannelRulesTest` had asserted the replacement. It now asserts that the long rule stays, and that another short one ends by itself.

**Cost.** Shortening a rule takes two calls.
