"""examples/hls follows a takeover, but its next change of channel stops the picture, and goes to the dead agent for ever."""
import json
import time

from rig.browser import Browser
from rig.cluster import Cluster, network
from rig.script import CONTROL, ROOT, main, sh, spawn, until, within


def case() -> tuple[bool, str]:
    sh(f"""mkdir www; ln -s {ROOT}/examples {ROOT}/node_modules www
        ffmpeg -nostdin -v error -f lavfi -i testsrc2=160x90:r=25 -t 90 -c:v libx264 -preset ultrafast -g 25 -hls_list_size 0 www/low.m3u8
        for n in 1 2; do printf '#EXTM3U\\n#EXT-X-STREAM-INF:BANDWIDTH=1800000\\nlow.m3u8\\n' >www/$n.m3u8; done""")
    spawn("www", "python3", "-m", "http.server", "-d", "www", "-b", "127.0.0.1", 8099)
    cluster = Cluster(network(), agents=2).up()
    browser = Browser()
    browser.js("location = 'http://127.0.0.1:8099/examples/hls/index.html'")
    until("the page has loaded", lambda: browser.js("document.readyState === 'complete' && typeof AssignedHls === 'function'"))
    browser.js(f"field('playlist').value = {json.dumps('http://127.0.0.1:8099/{channel}.m3u8')}")

    def text(field: str) -> str:
        return str(browser.js(f"field('{field}').textContent"))

    ticket = cluster.ticket(1)
    browser.watch(cluster.address("a0"), ticket, 1)
    until("it watches", lambda: "Channel 1" in text("status"), 20)
    time.sleep(3)
    if not CONTROL:
        cluster.kill("a0")
    until("a cut is in force", lambda: cluster.budget(2500) == "in_force", 20, 1)
    until("the page has heard of it", lambda: "at 2000" in text("status"), 20)
    browser.watch(cluster.address("a0"), ticket, 2)
    if not within(25, lambda: "Channel 2" in text("status")):
        return True, f"with the same ticket, the page says '{text('status')}' and '{text('problem')}'"
    browser.watch(cluster.address("a0"), cluster.ticket(1), 1)
    changed = within(25, lambda: "Channel 1" in text("status"))
    return not changed, f"the page says '{text('status')}' and '{text('problem')}'; the site has it on channel {cluster.place(1)['channel']}"


main(case)
