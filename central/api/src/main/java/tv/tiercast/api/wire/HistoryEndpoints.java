package tv.tiercast.api.wire;

import tv.tiercast.api.model.ChannelHistory;
import tv.tiercast.api.model.ChannelRanking;
import tv.tiercast.api.model.ChannelRequest;
import tv.tiercast.api.model.ChannelsRequest;
import tv.tiercast.api.model.EventPage;
import tv.tiercast.api.model.EventsRequest;
import tv.tiercast.api.model.HistoryReport;
import tv.tiercast.api.model.PastViewer;
import tv.tiercast.api.model.PastViewerRequest;
import tv.tiercast.api.model.PeriodRequest;
import tv.tiercast.api.model.SiteTimeline;
import tv.tiercast.api.wire.Endpoint.Kind;

/** The calls that read the history. */
public final class HistoryEndpoints {

    public static final Endpoint<PastViewerRequest, PastViewer> VIEWER = new Endpoint<>(
            "GET",
            "/v1/history/viewers/{viewer}",
            Kind.VIEWING,
            PastViewerRequest.getDefaultInstance(),
            PastViewer.getDefaultInstance(),
            "What a viewer held at an earlier time, and why");
    public static final Endpoint<PeriodRequest, SiteTimeline> TIMELINE = new Endpoint<>(
            "GET",
            "/v1/history/timeline",
            Kind.HISTORY,
            PeriodRequest.getDefaultInstance(),
            SiteTimeline.getDefaultInstance(),
            "Sites' audience, budget, need and load over time, with their events");
    public static final Endpoint<PeriodRequest, HistoryReport> REPORT = new Endpoint<>(
            "GET",
            "/v1/history/report",
            Kind.HISTORY,
            PeriodRequest.getDefaultInstance(),
            HistoryReport.getDefaultInstance(),
            "Who lost picture or quality, why, and which uplinks to upgrade");
    public static final Endpoint<EventsRequest, EventPage> EVENTS = new Endpoint<>(
            "GET",
            "/v1/events",
            Kind.HISTORY,
            EventsRequest.getDefaultInstance(),
            EventPage.getDefaultInstance(),
            "The stream of moves, refusals, budgets, alarms and takeovers, from a cursor");
    public static final Endpoint<ChannelsRequest, ChannelRanking> CHANNELS = new Endpoint<>(
            "GET",
            "/v1/channels",
            Kind.HISTORY,
            ChannelsRequest.getDefaultInstance(),
            ChannelRanking.getDefaultInstance(),
            "Every channel's audience");
    public static final Endpoint<ChannelRequest, ChannelHistory> CHANNEL = new Endpoint<>(
            "GET",
            "/v1/channels/{channel}",
            Kind.HISTORY,
            ChannelRequest.getDefaultInstance(),
            ChannelHistory.getDefaultInstance(),
            "A channel's audience by tier, over time");

    private HistoryEndpoints() {}
}
