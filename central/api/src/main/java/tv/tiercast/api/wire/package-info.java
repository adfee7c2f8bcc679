/** What the API's server and client share: the list of {@code Endpoints}, and the messages' JSON form. */
package tv.tiercast.api.wire;
