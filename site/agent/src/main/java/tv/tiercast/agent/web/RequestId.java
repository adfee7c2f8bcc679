package tv.tiercast.agent.web;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tv.tiercast.protocol.viewer.Answer;

/** A request's name, written {@code CLOCK-MICROSECONDS} with the clock in hex. */
record RequestId(long madeUnder, long id) {
    private static final Pattern TEXT = Pattern.compile("(\\p{XDigit}{1,16})-([1-9]\\d{0,15})");

    static RequestId parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw Rejection.badRequest("'id' must be a clock, a hyphen and a site time in microseconds");
        }
        return new RequestId(Long.parseUnsignedLong(parts.group(1), 16), Long.parseLong(parts.group(2)));
    }

    static RequestId of(Answer answer) {
        return new RequestId(answer.getMadeUnder(), answer.getId());
    }

    Answer pending() {
        return Answer.newBuilder()
                .setMadeUnder(madeUnder)
                .setId(id)
                .setOutcome(Answer.Outcome.PENDING)
                .build();
    }

    @Override
    public String toString() {
        return Long.toHexString(madeUnder) + "-" + id;
    }
}
