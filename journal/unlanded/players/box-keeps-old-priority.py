"""A box's row goes from premium to basic, and to another port's name, while the only agent is paused or the owner is replaced."""
from plib import *
def case():
    c = bridged(rows="1,line1,tv,premium,24", agents=2, proxied=True); tracked(c); feed(1); c.up(); relay(c); await_relay(); relay(c, "r2")
    b = Box(1, 1); bad = []
    def pr(): a = c.ask("viewers/1?site=0")[1]; return a["place"].get("priority") or a.get("priority")
    for k in "cut+relay", "cut+agent", "pause+relay":
        ports("1,line1,tv,premium,24"); until("premium", lambda: pr() == "premium", 30); time.sleep(4)
        r = [l for l in log("f0").splitlines() if "serves the boxes" in l][-1].split("relay ")[1][:2]
        if k[0] == "c": c.block(c.agents, ["c0"]); c.block(["c0"], c.agents); time.sleep(2)
        else: [c.signal(a, signal.SIGSTOP) for a in c.agents]
        ports("1,line1,tv,basic,24"); time.sleep(4)
        if "relay" in k: c.kill(r); relay(c, r)
        else: c.kill("a0"); c.start("a0")
        time.sleep(3); c.heal(); [c.signal(a, signal.SIGCONT) for a in c.agents]; time.sleep(12); say(k, pr(), b)
        if pr() != "basic": bad.append(k)
    return bool(bad), str(bad)
main(case)
