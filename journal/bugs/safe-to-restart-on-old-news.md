# The API called a restart safe on news that was 3 s old

**Found by** the project's own records. A script that restarted a standby and asked at once about the owner could be told yes.

**Cause.** A site reports on its nodes every 2 s. Only the command knew that, and asked twice.

**Fix.** The wait moved from the command into the call. An obstacle is still reported at once.

**Test.** `RestartSafetyTest.aYesWaitsForNewsFromAfterTheCall`.

**Cost.** A yes for an agent or a forwarder takes 3 s, and holds one of a controller's 24 places for reads meanwhile. Against a controller of 0.4.0 the new command asks only once.
