#!/usr/bin/env python3
"""Two monitors at each of many sites read, die and withdraw, around faults of the forwarder and agents. The budget must be the lowest standing reading."""
from wit import *
N,UP=40,100000
NET={"sites":[{"site":f"0-{N-1}","uplink_mbps":100}],"channels":[channel(n,(400,2.1),(1000,3.0),(5000,4.2)) for n in (1,2,3)]}
d=random.Random(int(sys.argv[2])); CL="clock" in sys.argv
with Wit(sys.argv[1],NET,agents=2,clocks=("f0",)*CL,proxies=True) as rig:
    rig.cli("keys","enrol","keys","monitor","n","--sites",f"0-{N-1}")
    vs=[rig.watching(s,c) for s in range(N) for c in (1,2)]
    live={s:{} for s in range(N)}; stand={s:{} for s in range(N)}; story={s:[] for s in range(N)}; bad=set()
    def tell(x): [story[s].append(x) for s in story]
    fig=lambda: d.choice((3,5,7,9,12,16,22,30,45,70))*1000+d.randrange(99)
    def ops(only_live=False):
        ws=[]
        for s in range(N):
            m=d.choice("mn"); x=d.random()
            if x<.4 and (m in live[s] or not only_live):
                k=stand[s][m]=fig(); story[s].append(f"{m}={k}")
                if m in live[s]: live[s][m].kbps=k
                else: live[s][m]=Monitor(rig,m,s,k)
            elif only_live: pass
            elif x<.8:
                for m in list(live[s]):
                    if d.random()<.7: live[s].pop(m).stop(); story[s].append(f"{m} dies")
            elif x<.93 and m not in live[s]:
                ws.append(Monitor(rig,m,s,None)); stand[s]={k:v for k,v in stand[s].items() if k in live[s]}; story[s].append(f"{m} withdraws")
        assert rig.wait(lambda:all(w.done for w in ws),10)
        time.sleep(1.5)
    def check(when,wait=6):
        wrong=lambda:[s for s in range(N) if s not in bad and rig.budgets.get(s)!=min([UP,*stand[s].values()])]
        rig.wait(lambda:not wrong(),wait)
        for s in wrong():
            bad.add(s); print("WRONG",when,"site",s,"budget",rig.budgets.get(s),"standing",stand[s],"live",list(live[s]),story[s][-22:],flush=True)
    ops(); ops()
    for r in range(int(sys.argv[3])):
        rig.copy_disk("f0"); tell("COPY")
        if CL:
            c=d.choice((0,600,3600,-600)); rig.set_clock("f0",c); tell(f"CLOCK{c}"); time.sleep(2.2)
        mode=d.choice(("plain","cutoff","stale","stale")); sb=[a for a in rig.agents if a!=rig.owner(vs[0])]
        if len({v.port for v in vs})>1: mode="plain"
        ways={"plain":[],"cutoff":rig.ways(rig.agents,rig.controllers),"stale":rig.ways(sb,["f0"])}[mode]
        ops(); check("first"); rig.block(ways); tell(mode.upper()); time.sleep(11 if mode=="stale" else 1)
        ops(); ops()
        if mode!="cutoff": check("before")
        disk=d.choice(("old","old","empty","kept")); own=rig.owner(vs[0]); who=d.choice(([],[own],[own],rig.agents,rig.agents))
        if mode=="stale": who=[own]
        if mode=="cutoff" and disk!="kept": who=d.choice(([],[own]))
        if disk=="kept" and len(who)==2:
            [rig.kill(n) for n in who]; tell("AGENTS DOWN"); ops(); ops(); rig.kill("f0")
        else: [rig.kill(n) for n in ["f0",*who]]
        rig.put_disk("f0",disk); tell(f"FAULT {disk}+{len(who)}"); print("round",r,mode,disk,who,flush=True)
        ops(True)
        rig.block(ways,False)
        if d.random()<.5: rig.restart_all("f0",*who)
        else: rig.restart("f0"); time.sleep(2); rig.restart_all(*who)
        rig.wait(rig.served,30,.3); time.sleep(5); check("after")
        ops(); check("later")
    print("done",len(bad))
