# Boxes got the wrong programme, as one list was numbered in two ways

**Found by** the `clients` tester, a model, with `one-list-numbers-channels-two-ways.py`.

**How it showed.** A box that joined the address of Kids was given Horror.

**Cause.** The network gave a left-out entry's number to the next entry. The relay leaves none out, and cannot, since that also rests on `list_tiers`.

**Fix.** Both call `ChannelList.numbered`, which reads nothing but the list.

**Cost.** A stored network keeps its old numbers until it is applied again, and then the channels behind such an entry are renumbered.

**Test.** `BoxAddressesTest.anEntryThatTheNetworkLeavesOutShiftsNoChannel`.
