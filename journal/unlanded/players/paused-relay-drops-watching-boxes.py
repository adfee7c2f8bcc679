"""Eight boxes watch at a full site, where eight other viewers wait for room. Both relays (with --alone, the only one) are paused for 70 s.
The boxes stay joined and answer every query. --control: the pause lasts 30 s."""
from plib import *
def case():
    N = range(1, 9)
    c = bridged(net(16), rows="\n".join(f"{n},line{n},tv,premium,24" for n in N), lines=8); c.up(); relay(c); await_relay()
    relays = ["r1"] if "--alone" in sys.argv else ["r1", "r2"]
    if "r2" in relays: relay(c, "r2")
    feed(8)
    c.budget(4100); time.sleep(8)
    boxes = [Box(n, n) for n in N]; until("all are admitted", lambda: all(held(c, n) for n in N), 30)
    def ask(p, ch):
        while p.tune(ch) != "admitted": time.sleep(.2)
    for n in N: background(ask, c.player(60 + n, "basic"), 8 + n)
    time.sleep(6); say([b.kbps() for b in boxes])
    for r in relays: c.signal(r, signal.SIGSTOP)
    time.sleep(30 if CONTROL else 70)
    for r in relays: c.signal(r, signal.SIGCONT)
    time.sleep(20); say(log("r1")[-900:])
    lost = [n for n in N if not held(c, n)]
    ended = [n for n in N if "it left" in sh(f"{LAUNCHER} why {n} --site 0 2>&1", False)]
    return bool(lost or ended), f"the relay ended the sessions of {ended}; 20 s after the pause, the premium boxes {lost} have no session; the basic viewers {[n + 60 for n in N if held(c, 60 + n)]} have their room"
main(case)
