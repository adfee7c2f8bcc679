package tv.tiercast.core.plan.draft;

/** A finished draft, which settles the first {@code settled} of the requests that waited, {@code riders} of them as riders. */
public record Decision(Draft draft, MoveReasons reasons, int settled, int riders) {}
