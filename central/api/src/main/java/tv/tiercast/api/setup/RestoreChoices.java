package tv.tiercast.api.setup;

import java.util.List;

/**
 * What an operator rules for a restore, alike on every controller.
 *
 * @param without controllers that are gone for good
 */
public record RestoreChoices(List<Integer> without, List<String> revokedTokens, List<String> keptTokens) {
    public static final RestoreChoices NONE = new RestoreChoices(List.of(), List.of(), List.of());
}
