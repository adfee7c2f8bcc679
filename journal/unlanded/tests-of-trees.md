# Two tests of trees on real processes: not landed

[`tests-of-trees.patch`](tests-of-trees.patch) runs `tools/boxes/ring.py` and the shell blocks of `docs/trees.md` in CI.

The guide's test passed five times in a row, before the manual was last reworded. The ring's script passed four times of five. The failure was a relay that took over 60 s to start, on two cores that a whole lab's run shared.
An earlier failure was the script's own: its switches held back the relay's queries, so every box's session ended after 65 s.
