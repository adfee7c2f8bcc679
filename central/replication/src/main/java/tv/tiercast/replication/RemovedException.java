package tv.tiercast.replication;

/** Why a node stopped, when that is the operator's doing and no failure: restarting it would be of no use. */
public final class RemovedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public RemovedException(int id) {
        super("controller " + id + " has been removed from the cluster or declared gone", null, false, false);
    }
}
