"""A watching web player shows a renewed ticket while its site is cut off, and that ticket expires. It watches on, as it may.
The owner is then killed and restarted (with --standby, a standby stands in). --control: the ticket is shown before the cut-off."""
from plib import *
def case():
    c = Cluster(network(), proxied=True, agents=2 if "--standby" in sys.argv else 1).up()
    short = lambda s: "tc1." + tiercast("ticket", 1, "--site", 0, "--for", s).split("tc1.")[1].split()[0]
    p = WebPlayer(1, short("15s"), [c.address(a) for a in c.agents]).join(1); new = short("20s"); made = now()
    def renew(): p.ticket = new; need(p.report(), "the renewal was not taken"); time.sleep(2)
    if CONTROL: renew()
    c.block(c.agents, ["c0"]); c.block(["c0"], c.agents); time.sleep(3)
    if not CONTROL: renew()
    time.sleep(made + 24 - now()); need(p.report(), "it cannot watch on even before the restart")
    c.kill("a0")
    if len(c.agents) == 1: c.start("a0")
    until("an agent answers", lambda: p.report() or p.last_answer.get("status") == 401); during = p.last_answer["status"]
    c.heal(c.agents, ["c0"]); c.heal(["c0"], c.agents)
    until("a cut is in force", lambda: c.budget(2500) == "in_force", 30, 1); time.sleep(4); p.report()
    return p.kbps != 2000 or during != 200, f"in the cut-off it got {during}, and afterwards {p.last_answer['status']} {p.last_answer.get('error')}; it believes in {p.kbps}, and holds {held(c, 1)}"
main(case)
