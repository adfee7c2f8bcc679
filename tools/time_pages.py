#!/usr/bin/env python3
"""Times console pages in headless Chromium, from opening the address until the figures are on the page. For time-commands.sh.

Usage: time_pages.py URL TOKEN PAGE...
"""
import signal
import sys

from rig.browser import Browser
from rig.script import need, send, until

RUNS = 5


def load_ms(browser: Browser, url: str, visit: str, fragment: str) -> float:
    """A page gets its title once it has its figures."""
    browser.js(f"location = '{url}/?{visit}#{fragment}'")
    shown = f"location.search === '?{visit}' && /^(?!Sign).* · /.test(document.title) && performance.now()"
    took_ms = float(until("the page is shown", lambda: browser.js(shown), every_s=0.01))
    trouble = browser.js("document.querySelector('#trouble').textContent")
    need(not trouble, trouble)
    return took_ms


def main() -> None:
    url, token, *pages = sys.argv[1:]
    browser = Browser()
    try:
        for number, page in enumerate(pages):
            times = sorted(load_ms(browser, url, f"{number}-{run}", f"token={token}{page}") for run in range(RUNS))
            print(f"page {page:39} median {times[RUNS // 2]:4.0f} ms, slowest {times[-1]:4.0f}", flush=True)
    finally:
        send(browser.process, signal.SIGKILL)


main()
