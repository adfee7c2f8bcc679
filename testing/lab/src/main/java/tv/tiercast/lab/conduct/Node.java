package tv.tiercast.lab.conduct;

import java.util.Locale;

/** One process of the system under test. */
public record Node(Kind kind, int index) {
    public enum Kind {
        CONTROLLER,
        AGENT,
        FORWARDER
    }

    public static Node controller(int index) {
        return new Node(Kind.CONTROLLER, index);
    }

    /** The first agent of each host has its number, and its standbys count on from there in steps of the number of hosts. */
    public static Node agent(int index) {
        return new Node(Kind.AGENT, index);
    }

    static Node agentNamed(String name) {
        return agent(Integer.parseInt(name.substring(name.lastIndexOf('-') + 1)));
    }

    public static Node forwarder(int index) {
        return new Node(Kind.FORWARDER, index);
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + "-" + index;
    }
}
