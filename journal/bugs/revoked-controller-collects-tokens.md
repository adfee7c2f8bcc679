# Commands sent their token to a revoked controller

**Found by** the project's own records.

**How it showed.** Whoever had a stolen controller key, and could answer at that controller's address, was sent the operator's token by every command, even after the revocation.

**Cause.** A client checked only the authority and the host name. Reading that code showed a second way in: an agent enrolled with a controller's `--host` passed too.

**Fix.** A profile lists the revocations of controllers, and the handshake fails for such a certificate, or for that of a node of another role. `revoke-certificate` writes the list into the operator's profile and those in `keys/`, once the cluster has taken it. `grant --profile` copies it from the cluster.

The list is a message, not a repeated field, so it is absent until a controller is revoked: earlier releases refuse a profile with an unknown field.

**Not built.** A client could ask the other controllers for revocations before it sends a token anywhere. That would cover profiles that were handed out earlier. But a cut must get through when only one controller answers, so the question needs a timeout, and a thief who can take over an address can probably make it expire. Those profiles' tokens have to be replaced anyway, and the new profiles have the list.

**Test.** `TrustTest`.

**Cost.** Commands of 0.4.0 cannot read a profile that has the list.

**Left.** Earlier profiles, browsers and other HTTP clients still trust the certificate. A forwarder learns of a revocation only from an agent, as it has no other link. These are limits, for this reason.

Take a client or a node that has heard from nobody else since the revocation. In one history the peer is honest and the only survivor, and the manual promises that it is talked to. In the other the peer is the thief, and the rest are out of reach. The same key signs the same handshake in both, so no rule can accept the one and refuse the other.
Only time can tell them apart, when the certificate expires. `keys renew --days` chooses that time. Controllers' certificates could renew themselves every few hours only under an authority that is online, whose key would then be what the thief takes, and a partition that outlasted them would stop the cluster.
