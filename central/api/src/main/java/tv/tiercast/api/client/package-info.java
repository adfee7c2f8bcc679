/** The API's Java client, {@code OperatorClient}, which the commands and the lab use. */
package tv.tiercast.api.client;
