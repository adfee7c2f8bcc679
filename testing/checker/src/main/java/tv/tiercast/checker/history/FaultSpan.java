package tv.tiercast.checker.history;

/** One fault, from when it fired until it was undone, or else until {@link History#NEVER_US}. */
public record FaultSpan(Fault fault, long fromUs, long untilUs) {
    public boolean hits(Fault.Target target) {
        return fault.getTarget() == target;
    }

    public boolean is(Fault.Kind kind, Fault.Target target) {
        return fault.getKind() == kind && hits(target);
    }

    /** The node came back with an old, empty or damaged disk. */
    public boolean spoiledDisk() {
        return fault.getDetail().contains("disk=") && !fault.getDetail().contains("disk=kept") && !fullDisk();
    }

    /** It may have brought in a controller that later faults do not name. */
    public boolean changesMembers() {
        return fault.getDetail().startsWith("MEMBER");
    }

    /** The controllers were restored or recovered, so they may have lost what no site had heard of. */
    public boolean losesHistory() {
        return fault.getDetail().equals("RESTORE") || fault.getDetail().equals("RECOVERY");
    }

    public boolean fullDisk() {
        return fault.getDetail().contains("disk=full");
    }
}
