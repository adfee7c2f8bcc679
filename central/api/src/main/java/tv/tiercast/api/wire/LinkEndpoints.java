package tv.tiercast.api.wire;

import tv.tiercast.api.model.Empty;
import tv.tiercast.api.model.SharedLink;
import tv.tiercast.api.model.SharedLinkList;
import tv.tiercast.api.model.SharedLinkRequest;
import tv.tiercast.api.wire.Endpoint.Kind;

/** The calls that show shared links. Their budgets go through {@link Endpoints#BUDGETS}. */
public final class LinkEndpoints {
    public static final Endpoint<Empty, SharedLinkList> LIST = new Endpoint<>(
            "GET",
            "/v1/links",
            Kind.READ,
            Empty.getDefaultInstance(),
            SharedLinkList.getDefaultInstance(),
            "The links that several sites share");

    public static final Endpoint<SharedLinkRequest, SharedLink> ONE = new Endpoint<>(
            "GET",
            "/v1/links/{link}",
            Kind.READ,
            SharedLinkRequest.getDefaultInstance(),
            SharedLink.getDefaultInstance(),
            "What a shared link carries and needs, and its declarations");

    private LinkEndpoints() {}
}
