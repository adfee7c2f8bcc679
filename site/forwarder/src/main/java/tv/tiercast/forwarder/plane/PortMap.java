package tv.tiercast.forwarder.plane;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tv.tiercast.protocol.PackedPorts;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.ports.PortRow;

/**
 * A ports table as data planes take it.
 *
 * @param ports each viewer's, with {@link BoxScreen#RELAYED} for the boxes
 * @param interfaces the same on a bridge, where many homes may be behind one port
 * @param boxes by the bridge's port, each line's in the table's order
 */
public record PortMap(
        Map<Long, String> ports,
        Map<Long, String> interfaces,
        ImmutableListMultimap<String, BoxScreen> boxes,
        List<LinePackages> packages) {
    public static final PortMap EMPTY = of(List.of());

    public static PortMap of(List<PortRow> rows) {
        Map<Long, String> ports = new HashMap<>();
        ImmutableListMultimap.Builder<String, BoxScreen> boxes = ImmutableListMultimap.builder();
        for (PortRow row : rows) {
            boolean isBox = !row.getIgmpDevice().isEmpty();
            ports.put(row.getViewer(), isBox ? BoxScreen.RELAYED : row.getPort());
            if (isBox) {
                boxes.put(
                        PackedPorts.interfaceOf(row.getPort()),
                        new BoxScreen(
                                row.getViewer(),
                                row.getPort(),
                                row.getIgmpDevice(),
                                row.getPriority(),
                                row.getLineKbps(),
                                row.getIgmpAddress()));
            }
        }
        boolean hasHomes = ports.values().stream().anyMatch(port -> port.contains("/"));
        Map<Long, String> interfaces =
                hasHomes ? new HashMap<>(Maps.transformValues(ports, PackedPorts::interfaceOf)) : ports;
        return new PortMap(ports, interfaces, boxes.build(), packagesOf(rows));
    }

    private static List<LinePackages> packagesOf(List<PortRow> rows) {
        Map<List<String>, LinePackages.Builder> byNames = new LinkedHashMap<>();
        rows.stream()
                .filter(row -> row.getLinePackagesCount() > 0)
                .sorted(Comparator.comparingLong(PortRow::getViewer))
                .forEach(row -> byNames.computeIfAbsent(
                                row.getLinePackagesList(),
                                names -> LinePackages.newBuilder().addAllNames(names))
                        .addViewers(row.getViewer()));
        return byNames.values().stream().map(LinePackages.Builder::build).toList();
    }
}
