#!/usr/bin/env python3
from wit import *
NETWORK = {"sites": [{"site": "0-199", "uplink_mbps": 100}], "channels": [channel(n, (400, 2.1), (1000, 3.0), (5000, 4.2)) for n in (1, 2, 3)]}
with Wit(sys.argv[1], NETWORK, controllers=3, proxies=True, clocks=("c0","a0")) as rig:
    sites=itertools.count(1); plans=[]; stop=False; phase=["start"]
    v=rig.watching(0,1,expires_in_s=1800); w=rig.watching(0,2)
    print(rig.api("PUT","/v1/disabled-tiers/2/5000",{"expires_in_s":1800}))
    def ticker(c):
        last=None
        while not stop:
            t=time.time(); s,a=rig.call("POST","/v1/tickets",{"viewer":5,"site":"0","expires_in_s":100},c)
            if s==200:
                m=Message(base64.urlsafe_b64decode(a["ticket"].split(".")[1]+"==")); vals=[x[0] for x in m.fields.values() if isinstance(x[0],int) and x[0]>1e9]
                r=tuple(round(((x/1e6 if x>1e12 else x-100)-t)/20)*20 for x in vals)
            else: r=s
            if r!=last: print(f"  {now()-T:.1f} {phase[0]} ticket c{c} (expiry,issue) off by",r); last=r
            time.sleep(.1)
    def zap():
        while not stop:
            a=v.tune(4-v.channel)
            if a[0]!=1: print(f"  {now()-T:.1f} {phase[0]} zap",a)
            time.sleep(.1)
    def planner():
        while not stop:
            s=next(sites); c=s%3; t=now()
            if s>199: return
            body={"source":"x","sequence":1,"budgets":[{"site":s,"kbps":777}],"expires_in_s":4}|({"starts_wall_ms":int(time.time()*1000+18000)} if s%2 else {})
            st,a=rig.call("POST","/v1/budgets",body,c,timeout=2)
            if st==200: plans.append((s,c,t,phase[0],a["sites"][0]["state"]))
            elif st: print("  plan",st,a)
            time.sleep(.7)
    T=now()
    for f,a in [(ticker,(0,)),(ticker,(1,)),(zap,()),(planner,())]: threading.Thread(target=f,args=a,daemon=True).start()
    def P(x,s): phase[0]=x; print(f"{now()-T:.1f} == {x}"); time.sleep(s)
    P("calm",3); rig.set_clock("c0",3600); P("c0 +1h",8)
    for c,p in ((0,"critical"),(1,"basic")): rig.api("PUT",f"/v1/sites/0/priorities/{w.id}",{"priority":p},c)
    rig.signal("c1",signal.SIGSTOP); P("c1 paused",7); rig.signal("c1",signal.SIGCONT); P("c1 back",5)
    rig.kill("c0"); phase[0]="c0 restart fast"; rig.restart("c0"); P("restarted fast",8)
    ways=rig.ways(["c0"],["c1","c2"]); rig.block(ways); P("fast c0 parted from peers",8)
    rig.signal("a0",signal.SIGSTOP); time.sleep(6); rig.signal("a0",signal.SIGCONT); P("and agent paused",4); rig.block(ways,False); P("healed",5)
    rig.set_clock("c0",-900); P("c0 -15m",8); rig.kill("c0"); phase[0]="c0 restart slow"; rig.restart("c0"); P("restarted slow",8)
    rig.set_clock("c0",0); rig.set_clock("a0",7200); P("agent +2h",6); rig.kill("c2"); P("and c2 down",8)
    stop=True; time.sleep(24)
    for s,c,t,ph,st in plans:
        ds=[(e["t"]-t,e["budget"]) for e in rig.log if e["kind"]=="delivery" and e["site"]==s and e["t"]>t]
        on=next((x for x,b in ds if b==777),None); off=next((x for x,b in ds if on is not None and x>on and b!=777),None); want=(3,22) if s%2 else (0,4)
        if on is None or off is None or not -.2<on-want[0]<2 or not -.2<off-want[1]<2: print(f"site {s} via c{c} at {t-T:.1f} [{ph}] {st}: on {on} off {off} want {want}")
    print("w",[(round(m[0]-T,1),*m[1:]) for m in w.moves])
    print("\n".join(l for l in rig.cli("audit",check=False).stdout.splitlines()[-6:]))
    print([e for e in rig.api("GET","/v1/audit",None,1).get("entries",[]) if e.get("action")=="priority"])
