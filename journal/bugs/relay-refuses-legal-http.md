# The relay refused legal HTTP, and said 200 to any HEAD

**Found by** a model tester that read RFC 9110, RFC 9112 and CORS against the relay.

**How it showed.** A browser's `OPTIONS` got 405, so hls.js with CMCD in headers played nothing. A client that closed its sending side got no answer. `HEAD` gave 200 for a missing channel or an expired ticket. A phone's list offered channels that its ticket's packages refuse.

**Fix.** Preflights get 204. `HEAD` takes the path of `GET`, ticket check included, and stops short of starting a stream. The guide names each channel's packages. A half-closed connection is closed after its answer. We also tried the neighbours: HTTP/1.0 without `Host`, a target in absolute form, pipelining, and `Date`.

**A second bug under the first.** The tester's script then passed, but our test with a body of 20 MiB lost its end in 5 runs of 6. We suspected our own closing, and then the kernel, and both were wrong. Netty 4.2.21 takes a socket out of epoll once it waits for nothing, which is so after the peer's half close. When the socket later fills, Netty modifies the registration that it has deleted, gets `ENOENT`, and shuts the output down with no exception for the handler. `SteadyEpoll` keeps the socket registered. Delete it when that test passes without it.

**Tests.** `PhonePortTest.aClientThatClosesItsSendingSideGetsItsWholeAnswer` and `aRequestIsReadOrRefusedWithItsCause`, and in `PhonesTest`, `aHeadHasTheStatusOfItsGetAndLeavesTheStreamAlone` and `aListHasOnlyTheChannelsOfItsTicketsPackages`.
