#!/usr/bin/env python3
from wit import *
NETWORK = {"sites": [{"site": "0-5", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (2500,3.7),(5000, 4.2)) for n in range(1,7)]}
with Wit(sys.argv[1], NETWORK, agents=2) as rig:
    vs=[]
    for s in range(6):
        for c in range(1,7):
            v=rig.viewer(s,link=3500); v.loss_ppm=30000; vs.append(v); v.tune(c)
    def bounce(ns,how=signal.SIGKILL,disk="kept"):
        [rig.kill(n,how) for n in ns]; rig.put_disk("f0",disk); rig.restart_all(*ns)
    o=lambda:rig.owner(vs[0])
    for v in vs: v.link=700
    time.sleep(4)
    for v in vs: v.link=3500
    F={"none":lambda:time.sleep(10),"term":lambda:bounce([o()],signal.SIGTERM),"kill":lambda:bounce([o()]),"fo":lambda:bounce([o(),"f0"]),"foe":lambda:bounce([o(),"f0"],disk="empty"),"fe":lambda:bounce(["f0"],disk="empty")}
    for n in ["none",*sys.argv[2:]]:
        t=now(); held={v.id:v.kbps for v in vs}; b=o(); F[n](); time.sleep(10)
        print(n,b,[rig.owner(v) for v in vs[::6]],collections.Counter((held[v.id],*(m[2:] for m in v.moves if m[0]>t)) for v in vs))
