package tv.tiercast.forwarder.plane;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The boxes on one bridge's ports. A file serves all of a forwarder's sites, and may be an operator's whole export. So the time
 * that this takes, at every beat of a relay, does not grow with the table. One thread uses it.
 */
public final class BridgeBoxes implements Supplier<List<BoxScreen>> {
    private final Supplier<PortMap> table;
    private final Supplier<Set<String>> ports;
    private PortMap readTable = PortMap.EMPTY;
    private Set<String> readPorts = Set.of();
    private List<BoxScreen> boxes = List.of();

    public BridgeBoxes(Supplier<PortMap> table, Supplier<Set<String>> ports) {
        this.table = table;
        this.ports = ports;
    }

    /** The same list for as long as the table and the ports stay. */
    @Override
    @SuppressWarnings("ReferenceEquality") // comparing two tables would read all their rows
    public List<BoxScreen> get() {
        PortMap rows = table.get();
        Set<String> present = ports.get();
        if (rows != readTable || !present.equals(readPorts)) {
            readTable = rows;
            readPorts = Set.copyOf(present);
            boxes = present.stream()
                    .sorted()
                    .flatMap(port -> rows.boxes().get(port).stream())
                    .toList();
        }
        return boxes;
    }
}
