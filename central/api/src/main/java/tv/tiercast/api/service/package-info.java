/** What each call of the API does. A class named {@code *Calls} answers one group of endpoints. */
package tv.tiercast.api.service;
