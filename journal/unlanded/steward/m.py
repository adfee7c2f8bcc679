from fleet import *
def case():
    c = Fleet(network(3)); c.enrol(0, "a1", "f1", "take_over"); c.up(); p = c.player(1).join(1)
    c.api("ticket-keys", {}); tiercast("backup", "b1.json")
    c.start("f1", "a1"); until("moved", lambda: c.api("sites/0")["agent"] == c.address("a1")); time.sleep(4); c._roles["a1"] = "any"
    c.api("sites/0/priorities/5", {"priority": "premium"}, "PUT"); c.api("ticket-keys", {}); time.sleep(2)
    c.wipe("c0"); c.kill("a1"); tiercast("restore", "b1.json", *c._folders("c0")); c.start("c0"); c.await_controllers(); time.sleep(2)
    tiercast("backup", "b2.json"); c.restore("b2.json"); c.start("a1")
    ok = within(18, lambda: c.site()["condition"] == "ok")
    if not ok: diagnose(c)
    return not ok, ""
main(case)
