/** The API's port: TLS, tokens, limits and routes. Start at {@code ApiServer}. */
package tv.tiercast.api.server;
