# A command sent a change twice, and reported the second copy's refusal

**Found by** the `desk` tester, a model, as a lead from reading. It was shown against a server that drops the connection, not on a real controller.

**How it showed.** The connection ended after a `config rollback` had been sent and before its answer. The command reported a conflict and "nothing was changed", though the first copy could have taken effect. A rotation of the ticket key would have been made twice.

**Cause.** `HttpsURLConnection` sends a call again by itself when a connection ends without an answer. The client's rule that a change is sent once knew nothing of that.

**Fix.** The JDK needs a new socket for its repeat, and `SendOnceSockets` denies it one while a call other than a `GET` is under way. The command says that the call may have taken effect.

| Option | Verdict, by reading the JDK |
|---|---|
| The property `sun.net.http.retryPost` | It covers neither `PUT` nor `DELETE`. |
| Streaming mode | It stops the repeat, but loses the body of a 401, which names the cause. |
| `java.net.http.HttpClient` | It takes a command much longer to start. |

**Test.** `TrustTest.aChangeWhoseAnswerIsLostIsNotSentAgain`.

**Cost.** A budget that meets a connection which its controller has closed now waits for the client's own repeat, or for the other controller's answer.
