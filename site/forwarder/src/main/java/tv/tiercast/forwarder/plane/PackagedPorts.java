package tv.tiercast.forwarder.plane;

import java.util.List;
import java.util.function.Supplier;
import tv.tiercast.protocol.forwarder.LinePackages;
import tv.tiercast.protocol.forwarder.PortList;

/** Adds the ports table's packages to a plane's list of viewers. The result is the same object until either changes. */
final class PackagedPorts {
    private final Supplier<List<LinePackages>> table;
    private PortList plain = PortList.getDefaultInstance();
    private PortList whole = plain;

    PackagedPorts(Supplier<List<LinePackages>> table) {
        this.table = table;
    }

    PortList addTo(PortList viewers) {
        List<LinePackages> packages = table.get();
        if (!viewers.equals(plain) || !packages.equals(whole.getPackagesList())) {
            plain = viewers;
            whole = viewers.toBuilder().addAllPackages(packages).build();
        }
        return whole;
    }
}
