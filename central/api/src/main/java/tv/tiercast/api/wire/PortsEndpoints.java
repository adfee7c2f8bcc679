package tv.tiercast.api.wire;

import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.PortsStates;
import tv.tiercast.api.model.PortsUpload;
import tv.tiercast.api.model.PortsUploaded;
import tv.tiercast.api.model.SiteRequest;
import tv.tiercast.api.wire.Endpoint.Kind;
import tv.tiercast.protocol.ports.PortRows;

/** The calls for the ports tables that the controllers keep. */
public final class PortsEndpoints {
    public static final Endpoint<Empty, PortsStates> LIST = new Endpoint<>(
            "GET",
            "/v1/ports",
            Kind.READ,
            Empty.getDefaultInstance(),
            PortsStates.getDefaultInstance(),
            "Which sites have a ports table, and whether their forwarders use it");
    public static final Endpoint<SiteRequest, PortRows> ONE = new Endpoint<>(
            "GET",
            "/v1/sites/{site}/ports",
            Kind.READ,
            SiteRequest.getDefaultInstance(),
            PortRows.getDefaultInstance(),
            "A site's uploaded ports table");
    public static final Endpoint<PortsUpload, PortsUploaded> UPLOAD = new Endpoint<>(
            "POST",
            "/v1/ports",
            Kind.PORTS,
            PortsUpload.getDefaultInstance(),
            PortsUploaded.getDefaultInstance(),
            "Replaces the ports tables of the sites that a table names");

    private PortsEndpoints() {}
}
