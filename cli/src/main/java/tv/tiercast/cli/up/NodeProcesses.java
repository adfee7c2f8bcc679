package tv.tiercast.cli.up;

import java.io.IOException;
import java.util.Map;

/** The processes of one site's nodes, as the {@link Supervisor} sees them. */
interface NodeProcesses {
    interface Running {
        boolean isAlive();

        boolean isReady();

        /** Whether it was started with these settings, from the build that is installed now. */
        boolean matches(NodeLaunch launch);

        /** Whether its machine has been enrolled for another site since it was started. */
        boolean servesAnotherSite();

        void stop(boolean forcibly);

        /** Words for the log, which include its exit status if that is known. */
        String describe();
    }

    /** Those that an earlier supervisor left running, by name. */
    Map<String, Running> left();

    Running start(NodeLaunch launch) throws IOException;
}
