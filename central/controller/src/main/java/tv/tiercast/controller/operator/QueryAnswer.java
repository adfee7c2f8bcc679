package tv.tiercast.controller.operator;

import com.google.protobuf.ByteString;

/** What a {@link QueryHandler} returned. It is {@code stale} unless a leader with a quorum answered. */
public record QueryAnswer(ByteString bytes, int controller, boolean stale) {}
