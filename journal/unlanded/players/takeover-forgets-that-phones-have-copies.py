"""Two phones behind the relay watch one channel on a port of 2 Mbit/s, so one has 1100 and the other 500. The owner gets SIGTERM.
--control: no takeover."""
from plib import *
from rig.deliveries import Deliveries
def case():
    s = net(1); s["port_mbps"] = {"home*": 2}
    c = bridged(s, agents=2); feed(1); c.up(); relay(c); await_relay(); d = Deliveries()
    ps = []
    for v in 50, 51:
        ps.append(Ts(c.api("tickets", {"viewer": v, "site": "0", "port": "home1"})["ticket"], 1)); time.sleep(5)
    until("they share the port", lambda: sorted(k for _, k in d.groups.values()) == [500, 1100], 30); time.sleep(6)
    over = []
    for o in "a0", "a1", "a0":
        n = len(d.events)
        if not CONTROL: c.kill(o, gently=True); c.start(o)
        time.sleep(22)
        g = {}
        for i, e in enumerate(list(d.events)):
            if e["kind"] == "delivery" and e["rows"]:
                g.update({r[0]: r[3] for r in e["rows"]})
                if i >= n: say(o, round(e["t"] - T0, 2), g); over += [o] * (sum(g.values()) > 2000)
    say(tiercast("why", 51, "--site", 0))
    return bool(over), f"the port of 2000 kbit/s was given 2200 after the stops of {over}"
main(case)
