"""Who watches, and how each behaves.

steady    reports an ample link on time, with now and then a late report of a dead one
tardy     has an ample link, but for long spells all its reports are over 5 s late
swinging  has a link that narrows and widens, and in its late spells reports the opposite
silent    is steady, but sleeps for spells of up to 40 s, or for the rest of the run, and then hears nothing
forger    has altered its ticket to claim a higher priority
"""

import itertools
import math
import random

import network
from record import now

POPULARITY = list(itertools.accumulate(1 / channel**0.8 for channel in network.CHANNELS))
NARROW_KBPS = (600, 1500, 3400)


def people(seed, viewers_per_site, with_large_site):
    draw = random.Random(f"{seed} people")
    for site in network.SITES:
        swinging = 60 if site in network.SWINGING_SITES else 0
        large = with_large_site and site == network.LARGE_SITE
        for n in range(network.LARGE_SITE_VIEWERS if large else viewers_per_site):
            habit = draw.choices(("steady", "tardy", "silent", "swinging"), (33, 5, 2, swinging))[0] if n else "forger"
            # A link can lower only a viewer whom the budget has left high.
            weights = (30, 30, 20, 20) if habit == "swinging" else (5, 15, 40, 40)
            priority = draw.choices(list(network.PRIORITIES), weights)[0] if n else 4
            device = draw.choice(list(network.SCORES))
            yield {
                "viewer": (100_000 if large else 1000) * (site + 1) + n,
                "site": site,
                "habit": habit,
                "priority": priority,
                "device": device,
                "checks_in": n % 20 != 1,  # the others know nothing of standbys
            }


class Habit:
    def __init__(self, name, viewer, later, draw):
        self._name, self._viewer, self._later, self._draw = name, viewer, later, draw
        self._narrows_first = name == "swinging" and draw.random() < 0.5
        self._age_s, self._kbps = 0, network.AMPLE_KBPS
        self._spell_ends = now() + draw.uniform(3, 12)
        self.zapping = True
        later(draw.uniform(0, 2), viewer.greet)
        later(draw.uniform(0, 1), self._each_second)

    def _each_second(self):
        self._later(1, self._each_second)
        viewer, draw = self._viewer, self._draw
        if not viewer.clock:
            return
        if self._name == "silent":
            self._doze()
        elif viewer.channel if self._narrows_first else self._name != "steady" and now() > self._spell_ends:
            self._next_spell()
        if viewer.asleep:
            return
        if self._name == "steady" and draw.random() < 0.05:
            viewer.report(draw.uniform(5.05, 12), 300)
        viewer.report(self._age_s, self._kbps)
        if not self.zapping:
            return
        chance = 0.5 if not viewer.channel else 0.08 if self._name == "steady" else 0.02
        if draw.random() < (chance if not viewer.open else 0.02):
            self._zap()
            if draw.random() < 0.1:  # surfing: more requests before the first is answered
                for _ in range(draw.randint(1, 3)):
                    self._later(draw.uniform(0, 0.02), self._zap)
        if draw.random() < 0.02:
            viewer.repeat_a_settled_request()

    def _zap(self):
        leaving = self._viewer.channel and self._draw.random() < 0.1
        channel = 0 if leaving else self._draw.choices(network.CHANNELS, cum_weights=POPULARITY)[0]
        self._viewer.request(channel, self._age_s, self._kbps)

    def _doze(self) -> None:
        viewer, draw = self._viewer, self._draw
        if viewer.asleep and (now() > self._spell_ends or not self.zapping):
            viewer.wake()
            self._spell_ends = now() + draw.uniform(5, 15)
        elif now() > self._spell_ends and self.zapping and viewer.channel and not viewer.open:
            viewer.sleep()
            self._spell_ends = now() + (math.inf if draw.random() < 0.2 else draw.uniform(6, 40))

    def _next_spell(self):
        draw = self._draw
        if self._narrows_first:  # on time, and before cuts have left it no tier to lose
            self._narrows_first, self._kbps = False, draw.choice(NARROW_KBPS)
            self._spell_ends = now() + draw.uniform(9, 14)
            return
        late = not self._age_s
        self._age_s = draw.uniform(5.05, 6.5) if late else 0
        self._spell_ends = now() + (draw.uniform(9, 14) if late else draw.uniform(4, 7))
        if self._name == "swinging" and (late or draw.random() < 0.7):
            self._kbps = draw.choice(NARROW_KBPS) if self._kbps == network.AMPLE_KBPS else network.AMPLE_KBPS
