"""The agent's wall clock is 20 s behind (controller and players are right). Player 1 posts CMCD events that are 20 s old by their ts,
and is raised on them. Player 2 posts fresh events of a starved link, and is not lowered. --control: the agent's clock is right."""
from plib import *
def cmcd(c, ticket, text):
    link = http.client.HTTPConnection(c.address("a0")); link.request("POST", "/v1/cmcd", text, {"Authorization": "Bearer " + ticket})
    return json.loads(link.getresponse().read())
def case():
    c = Cluster(network(), controllers=1); Path("clock").write_text("+0" if CONTROL else "-20")
    c.launchers["a0"] = [*faked("clock"), LAUNCHER]; c.up()
    a, b = c.ticket(1), c.ticket(2); start_low(c.address("a0"), a, 1)
    need(call(c.address("a0"), "tune", b, {"channel": 2, "device": "tv", "bandwidth_kbps": 50000})[1]["assignment"]["kbps"] == 7800, "not on top")
    time.sleep(6)
    for _ in range(15):
        x = cmcd(c, a, f"e=t,sta=p,v=2,br=(1800;v),bl=(9000;v),mtp=(50000;v),ts={int(now() * 1000) - 20000}")
        y = cmcd(c, b, f"e=t,sta=r,v=2,br=(7300;v),bl=(0;v),mtp=(2500;v),ts={int(now() * 1000)}"); time.sleep(1)
    say(x.get("unmeasured"), "|", y.get("unmeasured")); x, y = x["assignment"]["kbps"], y["assignment"]["kbps"]
    return x != 2000 or y == 7800, f"on events 20 s old, player 1 went from 2000 to {x}; after 15 s of fresh events of 2500 kbit/s, player 2 has {y}"
main(case)
