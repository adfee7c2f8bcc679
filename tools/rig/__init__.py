"""What the scripts that test Tiercast from outside share. README.md beside this file says how to run and write one."""
import sys
from pathlib import Path

# The binary protocols and the proxies are those of the independent check.
sys.path.append(str(Path(__file__).resolve().parents[1] / "outside-check"))
