# Nobody stood in when the forwarder died just before the owner

**Found by** the project's own independent check. The `record` tester, a model, wrote `nobody-stands-in.py`.

**How it showed.** At a cut-off site whose forwarder and owner died together, requests got no answer at all.

**Cause.** A standby learns of its owner's death from the forwarder or the controllers, and had neither. It sent every viewer on to the dead owner.

**Fix.** The third witness is the viewer. A check-in with `waiting` says that its agent does not answer, and a standby that hears nobody then stands in for that viewer, for 2 s.

Standing in for the whole site would be wrong. A standby that is alone cut off sees exactly the same, and one lost datagram would make it call everyone away from a healthy owner. So it calls nobody, and the guest's next report after those 2 s is redirected back.

**What is left.** A request that was made under the owner's clock gets `PENDING`, since the owner may have sent it on. Only later ones are refused.

**Tests.** `StandbyTest.aStandbyRefusesThemTooIfTheForwarderFailedFirst`. `aStandbyThatAloneHearsNobodyKeepsNoViewerFromAHealthyOwner` guards the other side.

**Cost.** Beside such an isolated standby, a request whose datagrams are lost for 100 ms takes a detour of up to 3 s, and a new one in that time is refused.
