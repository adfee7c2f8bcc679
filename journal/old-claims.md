# Claims from agents of 0.1.0

A controller knows an agent of 0.1.0 by its first digest, which only an owner sends. So a starting one could take a site from a healthy owner, and be refused only then.

It cannot be refused sooner. Up to the grant it sends the same fields as an agent of 0.2.0 with `--role take_over`, over the same TLS, and both may hold certificates made by 0.1.0. These options were weighed from the releases' source:

- **Refuse every such claim**, or treat it as a standby's. That ends `take_over` between two agents of 0.2.0, which its manual describes.
- **Ask for a snapshot**, which 0.1.0 gives and 0.2.0 withholds while the owner lives. The proof of 0.2.0 would be a silence, which a slow agent gives too.
- **Send a revocation**, which 0.2.0 repeats. Most clusters have none, and only the authority can sign one.
- **Treat it as a standby's claim unless the owner is of an earlier release too.** This was chosen. Later agents put a time on every frame, so each replica knows both sides from its own links.

An agent of 0.1.0 can still take a site that has no owner, a silent one or one of 0.2.0, and is then refused as before. An agent of 0.2.0 replaces a later one only when that has failed or stopped.

On real processes, a starting agent of 0.1.0 took all four sites of the example from a healthy owner before the change, which had them back in under a second. After it, it took none in 10 s; it waits like a standby, and no log says that it is too old.
A standby of 0.2.0 still replaced a killed owner, and another agent of 0.2.0 still took over from that one.
