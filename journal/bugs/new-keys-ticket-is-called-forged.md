# The relay called a ticket forged whose key its site had not heard of

**Found by** the `screens` tester, a model, with `new-keys-ticket-is-called-forged.py`.

**How it showed.** The key was rotated while a site was cut off, and a phone with a new ticket got a final 403.

**Cause.** Only the agent's web port asked whether it may lack the key. Its UDP port said `BAD_TICKET`.

**Fix.** It says `NOT_READY`, which the relay answers with 503. Such a Hello still counts against its sender.

**Test.** `DatagramsTest.aTicketUnderAKeyThatTheSiteMayLackIsNotCalledBad`, in the agent's module.
