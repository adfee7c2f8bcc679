#!/usr/bin/env python3
"""A switch's driver that adds each state of its table to switch.history.

The file `room` holds the most groups that it takes. While the file `down` exists, it fails every order."""
import json
import sys
from pathlib import Path


def serve() -> None:
    entries: set[tuple[str, str]] = set()
    for line in sys.stdin:
        order = json.loads(line)
        add, remove = ({(each["port"], each["group"]) for each in order[part]} for part in ("add", "remove"))
        wanted = add if order["whole"] else (entries | add) - remove
        if Path("down").exists():
            answer: dict[str, object] = {"error": "no route to the switch"}
        elif len({group for _, group in wanted}) > int(Path("room").read_text()):
            answer = {"error": "table full"}
        else:
            entries, answer = wanted, {"ok": True}
            with open("switch.history", "a") as history:
                print(json.dumps(sorted(entries)), file=history)
        print(json.dumps({"id": order["id"], **answer}), flush=True)


if __name__ == "__main__":
    serve()
