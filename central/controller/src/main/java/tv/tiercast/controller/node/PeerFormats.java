package tv.tiercast.controller.node;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The newest format of log entry that each other controller has last said that it reads. Any thread may use it. */
public final class PeerFormats {
    private final Map<Integer, Integer> formats = new ConcurrentHashMap<>();

    public void heard(int controller, int format) {
        formats.put(controller, format);
    }

    /** False for a controller that has not been heard yet. */
    public boolean reads(int controller, int format) {
        return formats.getOrDefault(controller, 0) >= format;
    }
}
