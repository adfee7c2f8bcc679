"""Forwarder and relay are killed together (the machine) just after phones' requests were admitted. --control: 1.5 s later."""
from plib import *
def case():
    c = bridged(); feed(); c.up(); relay(c); await_relay()
    c.player(60).join(1); c.player(61).join(2)
    a, b = c.ticket(50), c.ticket(51)
    until("HLS starts", lambda: get(f"/channels/1.m3u8?ticket={a}")[0] == 200); say(get(f"/channels/1/live.m3u8?ticket={a}")[0], held(c, 50))
    # A third phone's join shows when the file is written, which is every 0.5 s.
    f = Path("data/f0/phones"); m = f.stat().st_mtime_ns; third = Ts(c.ticket(52), 1); until("saved", lambda: f.stat().st_mtime_ns != m, 5, .002)
    until("admitted", lambda: held(c, 52), 5, .005)
    get(f"/channels/2.m3u8?ticket={a}"); s = Ts(b, 3)
    until("both are admitted", lambda: held(c, 50)[0] == 2 and held(c, 51), 5, .005)
    time.sleep(1.5 if CONTROL else .1)
    c.signal("f0", 9); c.kill("r1", "f0"); time.sleep(2); c.start("f0"); relay(c); await_relay(); time.sleep(2)
    answers = []
    for _ in range(4):
        st, body = get(f"/channels/2/live.m3u8?ticket={a}"); answers.append(st); say(st, body[:60]); time.sleep(1)
    time.sleep(35)
    left = {v: held(c, v) for v in (50, 51, 52)}
    return answers != [200] * 4 or any(left.values()), f"the HLS player's playlist got {answers}; 35 s after all phones had gone, they hold {left}"
main(case)
