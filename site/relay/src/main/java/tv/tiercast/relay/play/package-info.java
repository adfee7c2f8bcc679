/** What any relayed viewer needs, however its stream leaves. Start at {@code Showing}. */
package tv.tiercast.relay.play;
