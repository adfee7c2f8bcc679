import unittest

from cut import CUT_S, END_S, MENDED_S
from report import Run
from video import FPS


def viewer(*changes: tuple[float, int]) -> list[int]:
    """Starts on the top tier, and shows each tier from its time on."""
    shown = [4000] * (END_S * FPS)
    for at_s, kbps in changes:
        first = int(at_s * FPS)
        shown[first:] = [kbps] * (len(shown) - first)
    return shown


def judged(*viewers: list[int]) -> list[str]:
    figures = Run(list(viewers), [1000] * END_S).figures()
    return [figures[name] for name in ("Lost, s", "Settled, s", "Back on top, s")]


class FiguresTest(unittest.TestCase):
    def test_times_run_from_the_change_of_the_link_and_are_means_over_viewers(self) -> None:
        moved = viewer((CUT_S + 0.5, 0), (CUT_S + 2.5, 500), (CUT_S + 8.5, 1000), (MENDED_S + 6.5, 4000))
        self.assertEqual(judged(moved, viewer()), ["1.0", "4.0", "3"])

    def test_a_picture_that_stays_broken_has_not_settled(self) -> None:
        self.assertEqual(judged(viewer((CUT_S + 0.5, 0), (MENDED_S + 1.5, 4000))), ["31.0", "never", "1"])

    def test_a_viewer_that_stays_low_is_not_back(self) -> None:
        self.assertEqual(judged(viewer((CUT_S + 3.5, 1000)), viewer()), ["0.0", "1.5", ">40"])
