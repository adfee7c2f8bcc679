package tv.tiercast.protocol;

import java.util.Locale;
import tv.tiercast.protocol.ledger.Reason;

/** The reasons of moves and refusals, in words. */
public final class Reasons {
    /** For a move that has the reason {@code REQUESTED}, though the viewer asked for nothing. */
    public static final String NEW_PRIORITY = "its priority changed";

    private Reasons() {}

    /** The viewer protocol has fewer reasons than the ledger. */
    public static Reason toldToViewer(Reason reason) {
        return switch (reason) {
            case SHARED_PORT -> Reason.OWN_LINK;
            case TIER_DEAD, STREAMS_CHANGED -> Reason.CATALOG;
            default -> reason;
        };
    }

    /** A phrase in which "it" is the viewer. */
    public static String describe(Reason reason) {
        return switch (reason) {
            case REQUESTED -> "it asked for this channel";
            case OWN_LINK -> "its own link";
            case SHARED_PORT -> "the room that other screens leave on its port";
            case LOSS -> "packet loss on its link";
            case BUDGET -> "no room in the site's budget";
            case PRIORITY -> "the room goes to a higher priority";
            case HOLD_DOWN -> "a hold-down after earlier moves";
            case CONSOLIDATION ->
                "this group saves uplink, keeps within max_groups, or meets its goal on less of its link";
            case RECOVERY -> "the budget has room for it again";
            case TRIAL -> "a trial, as it cannot measure spare capacity";
            case CATALOG -> "the configuration changed";
            case TIER_DEAD -> "its tier stopped reaching the site, as when an encoder fails";
            case STREAMS_CHANGED -> "the streams that reach its site changed, as when an encoder returns";
            case LEFT -> "it left";
            case EXPIRED -> "it was silent for 260 s";
            case STOPPED -> "an operator has stopped it";
            case NOT_ENTITLED -> "the channel is in none of the packages of its ticket, or of its line";
            case CUT_OFF -> "the site is cut off from the controllers";
            case UNPLAYABLE -> "its device is unknown, or can play no tier of the channel";
            case NO_ADDRESS -> "the configuration gives a tier of the channel no multicast address";
            case LINE_FULL -> "its port already has the most screens that a line may have";
            case SITE_FULL -> "the site has the most sessions, or its switch has no room";
            case NO_PORT -> "it is not in the ports table of the site's forwarder";
            default -> reason.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        };
    }
}
