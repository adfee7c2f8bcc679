# `up` was never ready after a start on a full disk

**Found by** a model, in the round that built `up`.

**How it showed.** The nodes served, but `up` did not report ready when space returned.

**Cause.** Each process tried only once to write its ready file.

**Fix.** A node tries again each second, and `up` at each turn.

**Test.** `ReadyFileTest`, in which a missing folder refuses the first write.

**Cost.** None.
