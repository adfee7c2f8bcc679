/** Plans the links that several sites share. Start at {@link tv.tiercast.controller.sharing.LinkStewards}. */
package tv.tiercast.controller.sharing;
