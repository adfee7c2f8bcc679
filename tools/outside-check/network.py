"""The network under test. Every tier has measured scores, so no check needs the quality model."""

SITES = range(8)
SITES_OF = {"a": range(0, 4), "b": range(4, 8)}  # each half has an agent and a forwarder
SWINGING_SITES = (3, 7)  # only here do some viewers' links really narrow
METERED_SITES = (2, 3, 6)  # only these have links that vary at random
VIEWERS_PER_SITE = 260
LARGE_SITE, LARGE_SITE_VIEWERS = 6, 1400  # where controllers are ambushed
LARGE_MOVE = 1100  # viewers in one install, which an agent tells in three turns
CHANNELS = range(1, 61)
UPLINK_KBPS = 600_000
TIERS = (400, 1000, 2500, 5000)
LOWEST = TIERS[0]
SCORES = {"phone": (3.0, 4.1, 4.4, 4.5), "tablet": (2.6, 3.5, 4.1, 4.4), "tv": (2.1, 3.0, 3.7, 4.2)}
GOAL_KBPS = {device: next(k for k, s in zip(TIERS, scores) if s >= 4.0) for device, scores in SCORES.items()}
PRIORITIES = {1: "critical", 2: "premium", 3: "standard", 4: "basic"}
AMPLE_KBPS = 50_000

# These are only in the part `orders`.
PACKAGE, PACKAGE_CHANNELS = "some", range(1, 21)
REGION, RESERVING_SITES = "north", range(2)
PLANNER = "works"  # the source of planned cuts

ADMITTED, REFUSED, PENDING = 1, 2, 3
OWN_LINK, LOSS, BUDGET, PRIORITY, RECOVERY, EXPIRED = 2, 3, 4, 5, 8, 12
CUT_OFF, TOO_OLD, AGENT_CHANGED = 20, 25, 26
STOPPED, NOT_ENTITLED = 13, 46
REFUSAL_REASONS = {BUDGET, PRIORITY, STOPPED, NOT_ENTITLED, *range(20, 30)}


def half_of(site):
    return next(half for half, sites in SITES_OF.items() if site in sites)


def agents_of(half: str) -> tuple[str, str, str]:
    """The first is alone until a part starts the others."""
    return f"agent-{half}", f"agent-{half}2", f"agent-{half}3"


def as_yaml(for_orders: bool) -> str:
    lines = ["sites:"]
    for site in SITES:
        region = REGION if site in RESERVING_SITES else "south"
        lines.append(f"  - {{site: {site}, uplink_mbps: {UPLINK_KBPS // 1000}, region: {region}}}")
    lines.append("channels:")
    for channel in CHANNELS:
        lines += [f"  - number: {channel}", f"    name: ch{channel}", "    fps: 25", "    tiers:"]
        for i, (kbps, height) in enumerate(zip(TIERS, (360, 540, 720, 1080))):
            scores = ", ".join(f"{device}: {s[i]}" for device, s in SCORES.items())
            lines.append(f"      - {{kbps: {kbps}, height: {height}, codec: hevc, scores: {{{scores}}}}}")
    if for_orders:
        lines.append(f"packages: {{{PACKAGE}: {list(PACKAGE_CHANNELS)}}}")
    return "\n".join(lines) + "\n"
