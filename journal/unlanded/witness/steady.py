#!/usr/bin/env python3
"""Lines whose links never change. No fault may then lower anybody."""
from wit import *
LAD=(400,1000,2500,5000)
NET={"sites":[{"site":"0-3","uplink_mbps":1000}],"port_mbps":{"pon*":24,"dsl*":12},"channels":[channel(n,(400,2.1),(1000,3.0),(2500,3.7),(5000,4.2)) for n in range(1,9)]}
d=random.Random(int(sys.argv[2]))
with Wit(sys.argv[1],NET,agents=2,clocks=("a0","a1","f0"),proxies=True) as rig:
    homes=[]
    for site in range(4):
        for h in range(16):
            port=[f"h{h}",f"h{h}",f"pon{h//4}/h{h}",f"dsl{h}"][site]; line=d.choice((7000,9000,14000,100000,100000)) if site<3 else 12000
            vs=[]
            for k in range(d.choice((2,2,3))):
                p=d.choice(list(PRIORITIES.values())); v=rig.viewer(site,p,link=min(line,d.choice((1500,3500,line,line,line))),port=port)
                v.p,v.line,v.pt=p,line,port
                v.every_s=d.choice((1,1,1,2,3)); v.loss_ppm=d.choice((0,30000)) if v.link<line else 0
                v.paced=line==100000 and v.link==line and d.random()<.4
                vs.append(v)
            homes.append(vs)
    time.sleep(2)
    for vs in homes:
        for v in vs: v.ask(d.randint(1,8))
    time.sleep(30)
    anyv=homes[0][0]
    def pause(ns,s):
        [rig.signal(n,signal.SIGSTOP) for n in ns]; time.sleep(s); [rig.signal(n,signal.SIGCONT) for n in ns]
    def bounce(ns,how=signal.SIGKILL,disk="kept"):
        [rig.kill(n,how) for n in ns]; rig.put_disk("f0",disk); rig.restart_all(*ns)
    def cut(s):
        w=rig.ways(rig.agents,rig.controllers); rig.block(w); time.sleep(s); rig.block(w,False)
    o=lambda: rig.owner(anyv)
    for name,f in [("none",lambda:0),("term",lambda:bounce([o()],signal.SIGTERM)),("kill",lambda:bounce([o()])),("step+",lambda:rig.set_clock(o(),3600)),("step-",lambda:rig.set_clock(o(),0)),
                   ("fstep",lambda:rig.set_clock("f0",3600)),("pause owner",lambda:pause([o()],3)),("pause both",lambda:pause(rig.agents,5)),("pause f",lambda:pause(["f0"],5)),("cut",lambda:cut(6)),
                   ("f+owner",lambda:bounce([o(),"f0"],disk="empty")),("all",lambda:bounce(["a0","a1","f0"]))]:
        t=now(); held={v.id:v.kbps for vs in homes for v in vs}; f(); time.sleep(14)
        print("==",name,"late",sum(e["kind"]=="late" and e["t"]>t for e in rig.log),flush=True)
        for vs in homes:
            if any(m[0]>t and m[2]!=held[v.id] for v in vs for m in v.moves):
                print(" ",vs[0].site,vs[0].pt,vs[0].line)
                for v in vs:
                    ms=[]; k=held[v.id]
                    for m in v.moves:
                        if m[0]>t and m[2]!=k: ms.append((round(m[0]-t,1),m[2],m[3])); k=m[2]
                    print("    ",v.p,"ch",v.channel,"link",v.link,"loss",v.loss_ppm,"every",v.every_s,"paced"*v.paced,held[v.id],ms,flush=True)
