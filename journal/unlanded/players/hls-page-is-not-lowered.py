"""examples/hls plays 6 s segments of its 7800 tier. Its link falls to 1000 kbit/s, which carries the 500 tier twice over.
--control: the link falls to 3000. --to KBPS and --segment S vary it."""
from plib import *
from rig.browser import Browser
import http.server, functools, threading
SEG, TO = opt("--segment", 6), opt("--to", 3000 if CONTROL else 1000)
rate = [50000]
class Origin(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *a): pass
    def do_GET(self):
        if self.path.endswith("/live.m3u8"):
            n = int((now() - began) / SEG)
            text = f"#EXTM3U\n#EXT-X-TARGETDURATION:{SEG}\n#EXT-X-MEDIA-SEQUENCE:{n}\n" + "".join(f"#EXTINF:{SEG},\nx{i}.ts\n" for i in range(n, n + 5))
            self.send_response(200); self.end_headers(); self.wfile.write(text.encode())
        elif self.path.endswith(".ts"):  # small pictures, padded to the track's rate
            data = Path("www" + self.path[self.path.rindex("/"):]).read_bytes()
            data += (b"\x47\x1f\xff\x10" + bytes(184)) * max(0, (int(self.path.split("/")[1]) * 125 * SEG - len(data)) // 188)
            self.send_response(200); self.send_header("Content-Length", str(len(data))); self.end_headers()
            with suppress(OSError):
                for at in range(0, len(data), 16000): self.wfile.write(data[at:at + 16000]); time.sleep(128 / rate[0])
        else: super().do_GET()
def case():
    global began
    sh(f"""mkdir www; ln -s {ROOT}/examples {ROOT}/node_modules www
        ffmpeg -nostdin -v error -f lavfi -i testsrc2=160x90:r=25 -t 300 -c:v libx264 -preset ultrafast -b:v 200k -g 25 -hls_time {SEG} -hls_list_size 0 www/x.m3u8
        printf '#EXTM3U\\n#EXT-X-STREAM-INF:BANDWIDTH=450000\\n450/live.m3u8\\n#EXT-X-STREAM-INF:BANDWIDTH=7300000\\n7300/live.m3u8\\n' >www/1.m3u8""")
    background(http.server.ThreadingHTTPServer(("127.0.0.1", 8099), functools.partial(Origin, directory="www")).serve_forever)
    c = Cluster(network(ladder={500: 3.0, 7800: 4.3})).up(); b = Browser(); began = now()
    b.js("location = 'http://127.0.0.1:8099/examples/hls/index.html'")
    until("loaded", lambda: b.js("document.readyState === 'complete' && typeof AssignedHls === 'function'"))
    b.js("field('playlist').value = 'http://127.0.0.1:8099/{channel}.m3u8'")
    b.watch(c.address("a0"), c.ticket(1), 1)
    until("it has the top tier", lambda: held(c, 1) == (1, 7800), 60); time.sleep(opt("--after", 20))
    need(b.js("field('video').currentTime") > 0, "no picture"); rate[0] = TO; fell = now(); last = -1; frozen = 0
    while held(c, 1)[1] == 7800 and now() - fell < 150:
        time.sleep(1); t = b.js("field('video').currentTime"); frozen += t == last; last = t
        if m := b.js("picture.measure()"): say(f"{now() - fell:.0f} s after the fall the page measures", m)
    took = now() - fell
    return took > 24, f"{took:.0f} s after the link fell to {TO} kbit/s the viewer holds {held(c, 1)}; the picture stood still for {frozen} s"
main(case)
