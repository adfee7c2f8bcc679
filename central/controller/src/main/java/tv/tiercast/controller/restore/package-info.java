/** Generations, and taking lost settings back from the sites. Start at {@link tv.tiercast.controller.restore.LostSettings}. */
package tv.tiercast.controller.restore;
