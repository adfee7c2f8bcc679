package tv.tiercast.forwarder.plane;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.ports.PortRow;

/**
 * A ports table as data planes take it.
 *
 * @param ports each viewer's, with {@link BoxScreen#RELAYED} for the boxes
 */
public record PortMap(Map<Long, String> ports, List<BoxScreen> boxes, List<LinePackages> packages) {
    public static final PortMap EMPTY = of(List.of());

    public static PortMap of(List<PortRow> rows) {
        Map<Long, String> ports = new HashMap<>();
        List<BoxScreen> boxes = new ArrayList<>();
        for (PortRow row : rows) {
            boolean isBox = !row.getIgmpDevice().isEmpty();
            ports.put(row.getViewer(), isBox ? BoxScreen.RELAYED : row.getPort());
            if (isBox) {
                boxes.add(new BoxScreen(
                        row.getViewer(), row.getPort(), row.getIgmpDevice(), row.getPriority(), row.getLineKbps()));
            }
        }
        return new PortMap(ports, List.copyOf(boxes), packagesOf(rows));
    }

    /** A file serves all of a forwarder's sites, so a box is of the site whose bridge has its port. */
    public List<BoxScreen> boxesAt(Predicate<String> hasPort) {
        return boxes.stream().filter(box -> hasPort.test(box.port())).toList();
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
