"""steward-2. Three viewers watch, and the agent is down. After a restore (--control: a restart) of the controller, why and whatif are asked."""
from fleet import *
def case():
    c = Fleet(network(3)).up(); ps = [c.player(v).join(v) for v in (1, 2, 3)]; time.sleep(2)
    tiercast("backup", "b.json"); c.api("sites/0/priorities/9", {"revoked": True}, "PUT"); c.kill("a0")
    if CONTROL: c.kill("c0"); c.start("c0"); c.await_controllers()
    else: c.restore("b.json")
    time.sleep(2); why, whatif = cli("why", 1)[1], cli("whatif", 0, 3)[1]; say(c.ask("sites/0/priorities"))
    c.start("a0"); c.served(); need(c.place(1), "the viewer is gone"); c.budget(3000); time.sleep(3)
    wrong = ["why"] * ("is not admitted" in why) + ["whatif"] * ("No viewer would be moved" in whatif and "report" not in whatif)
    return bool(wrong), f"wrong answers: {wrong}; all three were admitted, and the cut parked {c.site()['parked']}"
main(case)
