"""ffmpeg plays the relay's HLS on a tier of 8000. Its link falls to 700 kbit/s, which carries the lowest tier (400). While it still
fetches a segment, the relay takes it for gone and ends its session. --control: the link falls to 3000."""
from plib import *
def case():
    s = network(1, {400: 3.0, 8000: 4.3})
    for t in s["channels"][0]["tiers"]: t["scores"]["phone"] = t["scores"]["tv"]
    c = bridged(s); inside = home()
    multicast.play(video.encode("l.ts", group(1, 1), "160x90", 180, 170, "-g 50"),
                   video.encode("h.ts", group(1, 2), "320x180", 6500, 170, "-g 50 -vf scale=320:180,noise=alls=60:allf=t"))
    c.up(); relay(c); await_relay(); t = c.ticket(50)
    p = spawn("ffmpeg", *inside, "ffmpeg", "-nostdin", "-nostats", "-v", "info", "-i", f"http://10.9.0.1:8443/channels/1.m3u8?ticket={t}", "-c", "copy", "-f", "mpegts", "out.ts", http_proxy="")
    until("it has the top tier", lambda: held(c, 50) == (1, 8000), 40); time.sleep(12)
    sh(f"tc qdisc add dev wifi root tbf rate {opt('--to', 3000 if CONTROL else 700)}kbit burst 16k latency 200ms"); say("the link falls")
    seen = []; end = now() + 80; gone = None
    sent = lambda: int(sh("tc -s qdisc show dev wifi").split("Sent ")[1].split()[0])
    while now() < end:
        time.sleep(.1); h = held(c, 50)
        if not seen or seen[-1] != h:
            seen.append(h); say(h)
            if not h and gone is None: n = sent(); time.sleep(.5); gone = (sent() - n) * 16 // 1000
    say(tiercast("why", 50, "--site", 0) if held(c, 50) else ""); say("\n".join(l.split("?ticket")[0] for l in log("ffmpeg").splitlines()[-18:]))
    return None in seen, f"places {seen}; the player still read {gone} kbit/s as its session ended; ffmpeg runs: {p.poll() is None}"
main(case)
