# `cluster replace` at the dead controller's own address never ended

**Found by** the `replicas` and `operator` testers, both models. The command declared controller 1 gone, and then told the operator to start controller 1, which stopped itself.

**Cause.** The command took any member with those addresses for a repeat of itself, even one that was gone. The directory would have refused the address too.

**Fix.** Both skip gone members, so the newcomer gets a new number at the old address. Nobody dials a gone controller, and a link's greeting names the number that it wants, so the two cannot be confused.
Agents did still dial gone controllers, so the topology now leaves those out.

**Test.** `MembershipTest.aNewcomerMayHaveTheAddressesOfAMemberThatIsGone`. The command's part is shown only by the testers' scripts.

**Cost.** A backup that is taken before the gone member is removed lists the address twice, and needs `restore --without`.
