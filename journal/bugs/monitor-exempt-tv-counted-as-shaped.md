# TV that bypassed the ingress shaper was held to its rate

**Found by** the `network` tester, a model.

**How it showed.** A `u32` filter without an action let multicast pass, ahead of the redirect to a shaped `ifb`. The lines received 3,740 kbit/s, the monitor read 1,880, and five of eight viewers were parked.

**Cause.** `ShaperLayout` skipped every filter without an action, because the kernel lists headings and hash tables among the filters in just that form. But a real filter that matches ends the search, with or without an action.

**Fix.** `KernelTrafficControl` now leaves out the headings and links itself. Any other filter that only lets a packet pass, also by `action pass`, is an unshaped way, so the monitor refuses to start and asks which is meant. A filter in another chain or in a `u32` hash table no longer counts as matching everything.

That alone would have refused every site that exempts, say, its SSH from the shaper, and those read rightly before. So a `u32` filter whose protocol or destination rules out UDP multicast is left out.

**Test.** `ShaperLayoutTest.aFilterWithoutAnActionLetsVideoPastTheShaper`.

**Cost.** A monitor refuses to start behind an exempting filter that it cannot rule out, such as one by port. The operator then names the `ifb`, or writes `/unshaped`.
