package tv.tiercast.api.service;

import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tv.tiercast.api.model.Access;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.OperationFailedException;

/** Edits the cluster's settings, which other controllers may be editing too. */
final class SettingsWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsWriter.class);
    private static final int MAX_TRIES = 20;

    private SettingsWriter() {}

    /** Applies an edit to the newest settings, again if another got in first, and returns the result. */
    static Settings update(Backend backend, UnaryOperator<Settings> edit) {
        for (int tries = 0; tries < MAX_TRIES; tries++) {
            Settings before = backend.settings();
            Settings after = edit.apply(before);
            if (after.equals(before) || Backend.await(backend.operator().updateSettings(after))) {
                return after;
            }
        }
        throw ApiException.unavailable("others keep changing the settings; nothing was changed, so try again");
    }

    /** For a write that nobody waits for, and that a timer will try again. */
    static void tryTo(Runnable write) {
        try {
            write.run();
        } catch (ApiException | OperationFailedException | BadInputException e) {
            LOG.debug("The settings will be tried again: {}", e.getMessage());
        }
    }

    static Settings withAccess(Settings settings, Consumer<Access.Builder> edit) {
        Access.Builder access = Backend.accessOf(settings).toBuilder();
        edit.accept(access);
        return settings.toBuilder().setAccess(access.build().toByteString()).build();
    }
}
