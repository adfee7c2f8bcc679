# An odd address stopped the controllers for good

**Found by** the `desk` and `replicas` testers, both models, with `[[]]:7130` and `[ ]:7132` in `POST /v1/controllers`. The controllers exited after the commit, and at every start.

**Cause.** `Address` stripped one pair of brackets and took whatever was inside. The host `[]` or a blank was stored as text, and reading that back stripped it again, to nothing, which throws.

**Fix.** A host may have only letters, digits and `_ . : % -`, so every address reads back as it was written. For directories that 0.4.0 has stored, `Directories.view` gives an unreadable address a placeholder.
That member never ran, and `cluster remove` takes it out.

The testers also proposed that `Editor` should decode each directory before it offers it. With a reader that tolerates old addresses that check could never fail, so the rule went into the type.

**Tests.** `AddressTest`, `UnreadableAddressTest` and `AcceptedChangesTest`. **Cost.** None.
