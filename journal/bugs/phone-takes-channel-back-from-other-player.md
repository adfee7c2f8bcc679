# A phone takes the channel back from another player, and then ends its session

**Found by** the tester `players`, a model, as players-4. This is its report. **The bug is open, and CI has no test of it.** Its script is in `journal/unlanded/players`.

- **Harm:** lost data (the TV's admitted tune is undone at once, and its session is ended when the phone closes).
- **Promise:** boxes.md, "The stream ends at once if another player changes the viewer's channel"; V5.
- **Takes:** no fault. The phone on channel 1 tries 2, is refused, and goes back. The viewer's TV then tunes 2.
- **Cause:** `ProxyViewer.asked` keeps the refused channel, so `onAssignment` takes the TV's move for its own, and does not set `replaced`.
- **Script:** `phone-takes-channel-back-from-other-player.py`
