package tv.tiercast.replication.directory;

import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Member;
import tv.tiercast.replication.Placement;
import tv.tiercast.replication.Replica;
import tv.tiercast.replication.wire.DirectoryState;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.BadInputException;

/** Translates between a directory and its stored form. */
public final class Directories {
    private static final Address UNREADABLE = new Address("unreadable.invalid", 0);

    private Directories() {}

    public static Directory view(DirectoryState state) {
        return new Directory(
                state.getVersion(),
                state.getMembersList().stream().map(Directories::view).toList(),
                state.getDrainingList(),
                state.getGoneList(),
                view(state.getKeepers()),
                state.getShardsList().stream().map(Directories::view).toList(),
                state.getSettingsVersion(),
                state.getSettings());
    }

    public static DirectoryState.Controller encode(Member member) {
        return DirectoryState.Controller.newBuilder()
                .setId(member.id())
                .setPeerAddress(member.peerAddress().toString())
                .setSiteAddress(member.siteAddress().toString())
                .setApiAddress(member.apiAddress().toString())
                .setZone(member.zone())
                .build();
    }

    public static DirectoryState.Replicas encode(Placement placement) {
        DirectoryState.Replicas.Builder out =
                DirectoryState.Replicas.newBuilder().addAllIds(placement.replicas());
        if (placement.reprieved() != Replica.NOBODY) {
            out.setReprieved(placement.reprieved());
        }
        return (placement.moving() ? out.setLeaving(placement.leaving()) : out).build();
    }

    private static Member view(DirectoryState.Controller member) {
        return new Member(
                member.getId(),
                address(member.getPeerAddress()),
                address(member.getSiteAddress()),
                address(member.getApiAddress()),
                member.getZone());
    }

    /** Releases up to 0.4.0 committed addresses that cannot be read. Such a member never ran, and can be removed. */
    private static Address address(String stored) {
        try {
            return Address.parse(stored);
        } catch (BadInputException e) {
            return UNREADABLE;
        }
    }

    private static Placement view(DirectoryState.Replicas replicas) {
        return new Placement(
                replicas.getIdsList(),
                replicas.hasLeaving() ? replicas.getLeaving() : Replica.NOBODY,
                replicas.hasReprieved() ? replicas.getReprieved() : Replica.NOBODY);
    }
}
