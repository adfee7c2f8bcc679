"""steward-1. A site has moved to another agent and forwarder, and the old agent stands by. One override is set (--control: before
the move instead), a backup is taken, and the cluster is restored from it, up to eight times. The new agent is paused during the
restore, so that it reports 3 s after the old one has dialled. Is the site served again?"""
from fleet import *
def case():
    c = Fleet(network(3)); c.enrol(0, "a1", "f1", "take_over"); c.up(); p = c.player(1).join(1)
    override = lambda: c.api("sites/0/priorities/5", {"priority": "premium"}, "PUT")
    if CONTROL: override(); time.sleep(1)
    c.start("f1", "a1"); until("moved", lambda: c.api("sites/0")["agent"] == c.address("a1")); time.sleep(4)
    if not CONTROL: override()
    tiercast("backup", "b.json")
    for n in range(1, 4 if CONTROL else 9):
        c.signal("a1", signal.SIGSTOP); c.restore("b.json"); time.sleep(3); c.signal("a1", signal.SIGCONT); began = now()
        if not within(20, lambda: c.site()["condition"] == "ok"):
            seen = f"20 s after restore {n}: {c.alarms()}; a cut is {c.budget(5000)}; the viewer holds {p.kbps}"
            c.kill("a0"); began = now(); c.served()
            return True, f"{seen}. It was served {now() - began:.1f} s after the old agent was stopped"
        say(f"restore {n}: served after {now() - began:.1f} s")
        if CONTROL and n == 1: c.kill("a0")  # a restore changes the keys too
    return False, "the site was served"
main(case)
