#!/usr/bin/env python3
"""Puts all the sites of a running cluster behind one link, and times cuts of it.

Run it beside `tiercast run scenarios/shared-link.yaml --out DIR`, once the viewers have joined.
A cut's time runs from the call until its answer `in_force`. The run's own checker is not told of
these budgets. For comparison, it then cuts every site's own budget, with no link.
"""

import argparse
import http.client
import json
import math
import random
import ssl
import time
from pathlib import Path
from typing import Any

SHARES_OF_NEED = (0.9, 0.75, 0.6, 0.5, 0.4, 0.3, 0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=Path, help="such as DIR/keys/cluster.json")
    parser.add_argument("--rounds", type=int, default=5, help="each has seven cuts")
    options = parser.parse_args()
    profile = json.loads(options.profile.read_text())
    connection = http.client.HTTPSConnection(
        profile["controllers"][0]["url"].removeprefix("https://"),
        context=ssl.create_default_context(cadata=profile["ca"]),
    )

    def call(method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": "Bearer " + profile["token"]}
        connection.request(method, path, json.dumps(body) if body else None, headers)
        answer = json.load(connection.getresponse())
        if "error" in answer:
            raise SystemExit(answer["error"])
        return answer

    def cut(request: dict[str, Any]) -> float:
        time.sleep(random.uniform(0.5, 1.5))
        start = time.monotonic()
        answer = call("POST", "/v1/budgets", {**request, "sequence": time.time_ns() // 1_000_000})
        in_force = all(site["state"] == "in_force" for site in answer["sites"])
        return 1000 * (time.monotonic() - start) if in_force else math.inf

    network = call("GET", "/v1/config")
    sites = [site["id"] for site in network["sites"]]
    for turn in range(options.rounds):
        # A link with a new name has no hold to wait for.
        name = f"ring{turn}"
        links = [{"name": name, "kbps": 4_000_000, "tv_share": 1, "sites": sites}]
        call("PUT", "/v1/config", {"config": {**network, "links": links}})
        time.sleep(8)
        need_kbps = call("GET", f"/v1/links/{name}")["need_kbps"]
        figures = [{"kbps": round(share * need_kbps)} for share in SHARES_OF_NEED]
        show("the link", [cut({"link": name, "budgets": [figure]}) for figure in figures])

    call("PUT", "/v1/config", {"config": network})
    time.sleep(5)
    each_kbps = call("GET", "/v1/status")["totals"]["committed_kbps"] / len(sites)
    figures = [{"kbps": round(share * each_kbps)} for share in SHARES_OF_NEED]
    show("every site", [cut({"budgets": [{"sites": "all", **figure}]}) for figure in figures])


def show(what: str, times_ms: list[float]) -> None:
    print(f"Cuts of {what}, in ms:", *(f"{ms:.0f}" for ms in times_ms), flush=True)


if __name__ == "__main__":
    main()
