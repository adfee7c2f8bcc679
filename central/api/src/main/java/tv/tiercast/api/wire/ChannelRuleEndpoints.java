package tv.tiercast.api.wire;

import com.google.protobuf.Empty;
import tv.tiercast.api.model.ChannelRules;
import tv.tiercast.api.model.ChannelRulesRequest;
import tv.tiercast.api.model.ChannelRuling;
import tv.tiercast.api.model.Impact;
import tv.tiercast.api.wire.Endpoint.Kind;

/** The calls for channels' least priorities and reserved tiers. */
public final class ChannelRuleEndpoints {
    public static final Endpoint<Empty, ChannelRules> LIST = new Endpoint<>(
            "GET",
            "/v1/channel-rules",
            Kind.READ,
            Empty.getDefaultInstance(),
            ChannelRules.getDefaultInstance(),
            "The channels' rules that are running or due");

    public static final Endpoint<ChannelRuling, ChannelRules> ADD = new Endpoint<>(
            "PUT",
            "/v1/channel-rules/{channel}",
            Kind.CHANGE,
            ChannelRuling.getDefaultInstance(),
            ChannelRules.getDefaultInstance(),
            "Gives a channel a least priority or a reserved tier, for a region and a time");

    public static final Endpoint<ChannelRuling, Impact> PREVIEW = new Endpoint<>(
            "POST",
            "/v1/channel-rules/{channel}/preview",
            Kind.STUDY,
            ChannelRuling.getDefaultInstance(),
            Impact.getDefaultInstance(),
            "What such a rule would do to the live audience");

    public static final Endpoint<ChannelRulesRequest, ChannelRules> CLEAR = new Endpoint<>(
            "DELETE",
            "/v1/channel-rules/{channel}",
            Kind.CHANGE,
            ChannelRulesRequest.getDefaultInstance(),
            ChannelRules.getDefaultInstance(),
            "Ends a channel's rules");

    private ChannelRuleEndpoints() {}
}
