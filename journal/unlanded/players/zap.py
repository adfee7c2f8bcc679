"""The shipped Python client, which changes channel while the file "go" exists."""
import sys, os; sys.path.insert(0, "/srv/team/w/players/examples/python")
from viewer import *
v = Viewer(Ticket(sys.argv[2]), sys.argv[1], "tv", 100000, lambda ch, k, g, r, s: print("A", ch, k, REASONS.get(r), flush=True)); n = 0
while True:
    if os.path.exists("go"):
        n += 1; ch = int(sys.argv[3]) + n % 3; print("T", ch, flush=True); a = v.tune(ch, 9999)
        print("R", {1: "admitted", 2: "refused"}[a[3]], REASONS.get(a.get(4)), flush=True)
    v.run(.15)
