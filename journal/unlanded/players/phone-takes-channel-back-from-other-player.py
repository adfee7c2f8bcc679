"""A phone on channel 1 tries channel 2, is refused, and goes back. Its viewer then tunes channel 2 in another player.
--control: the phone has not tried channel 2."""
from plib import *
def case():
    c = bridged(); feed(); c.up(); relay(c); await_relay()
    c.player(60).join(1); t = c.ticket(50)
    s = Ts(t, 1); until("admitted", lambda: held(c, 50), 20); time.sleep(2)
    c.budget(600)
    if not CONTROL:
        s.close(); s = Ts(t, 2); time.sleep(2); need("was refused" in log("r1"), "not refused"); s.close(); s = Ts(t, 1)
    time.sleep(2); c.budget(None); time.sleep(8); say(s, held(c, 50))
    st, a = call(c.address("a0"), "tune", t, {"channel": 2, "device": "tv", "bandwidth_kbps": 50000}); say(st, a); need(st == 200, "TV refused")
    time.sleep(5); say(s, held(c, 50)); h, o = held(c, 50), s.open
    s.close()
    for _ in range(20): time.sleep(1); a = call(c.address("a0"), "report", t, {"bandwidth_kbps": 50000})[1]
    return h[0] != 2 or o, f"5 s after the TV's admission to 2 the viewer holds {h}, phone's stream open: {o}; 20 s after the phone closed the TV has {a['assignment']}"
main(case)
