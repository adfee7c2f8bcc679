package tv.tiercast.lab.scenario;

import tv.tiercast.runtime.BadInputException;

/**
 * The process that a fault hits.
 *
 * @param number a controller's, a zone's or a site's; 0 for all controllers
 */
public record NodeName(Kind kind, int number) {
    public static final NodeName ALL_CONTROLLERS = new NodeName(Kind.ALL_CONTROLLERS, 0);

    public enum Kind {
        CONTROLLER("controller-"),
        ZONE("zone-"),
        LEADER_OF_SITE("leader-of-site-"),
        AGENT_OF_SITE("agent-of-site-"),
        STANDBY_OF_SITE("standby-of-site-"),
        FORWARDER_OF_SITE("forwarder-of-site-"),
        ALL_CONTROLLERS("all-controllers");

        private final String prefix;

        Kind(String prefix) {
            this.prefix = prefix;
        }

        public boolean namesSite() {
            return this != CONTROLLER && this != ZONE && this != ALL_CONTROLLERS;
        }

        public boolean isController() {
            return !isAgent() && this != FORWARDER_OF_SITE;
        }

        public boolean isAgent() {
            return this == AGENT_OF_SITE || this == STANDBY_OF_SITE;
        }
    }

    public static NodeName parse(String text) {
        if (text.equals(Kind.ALL_CONTROLLERS.prefix)) {
            return ALL_CONTROLLERS;
        }
        for (Kind kind : Kind.values()) {
            if (kind != Kind.ALL_CONTROLLERS && text.matches(kind.prefix + "\\d{1,9}")) {
                return new NodeName(kind, Integer.parseInt(text.substring(kind.prefix.length())));
            }
        }
        throw new BadInputException("'" + text + "' is not a node; use controller-N, zone-N, leader-of-site-N,"
                + " agent-of-site-N, standby-of-site-N, forwarder-of-site-N or all-controllers");
    }

    @Override
    public String toString() {
        return kind == Kind.ALL_CONTROLLERS ? kind.prefix : kind.prefix + number;
    }
}
