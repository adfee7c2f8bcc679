"""A phone at a cut-off site tries channel 2 for 13 s, is refused, and goes back to channel 1, which plays. When the site returns, its
session ends under it. Its ticket has expired meanwhile, so it cannot join again. With --box it is a box at a full site, where another
viewer asks for room. --control: it goes back after 5 s."""
from plib import *
def case():
    c = bridged(rows="1,line1,tv,standard,24\n2,line2,tv,standard,24", proxied=True); feed(); c.up(); relay(c); await_relay()
    v = 1 if "--box" in sys.argv else 50
    t = "tc1." + tiercast("ticket", 50, "--site", 0, "--for", "35s").split("tc1.")[1].split()[0]
    watch = (lambda ch: Ts(t, ch)) if v == 50 else (lambda ch: Box(1, ch))
    c.budget(600); time.sleep(6)
    s = watch(1); until("admitted", lambda: held(c, v) == (1, 500), 20)
    other = c.player(60, "standard"); need(other.tune(3) == "refused", "the site is not full")
    time.sleep(2); say("watches", s)
    c.block(["a0"], ["c0"]); c.block(["c0"], ["a0"]); time.sleep(3)
    s.close(); s = watch(2); time.sleep(5 if CONTROL else 13); say("on 2:", s)
    s.close(); s = watch(1); time.sleep(15); say("back on 1 for 15 s:", s); need(s.kbps() > 230, "no picture after going back")
    def ask():
        while other.tune(3) != "admitted": time.sleep(opt("--every", 0.002))
    if v == 1: background(ask)
    c.heal(["a0"], ["c0"]); c.heal(["c0"], ["a0"])
    seen = []
    for _ in range(100):
        time.sleep(.04); h = held(c, v)
        if not seen or seen[-1] != h: seen.append(h); say(h)
    why = tiercast("why", v, "--site", 0); say(why, s, "other", held(c, 60)); say(log("r1")[-600:])
    return held(c, v) != (1, 500) or "left" in why, f"places {seen}; the other viewer holds {held(c, 60)}"
main(case)
