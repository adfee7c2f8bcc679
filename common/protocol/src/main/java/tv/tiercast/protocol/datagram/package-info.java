/** The authenticated frame around a viewer's datagrams. */
package tv.tiercast.protocol.datagram;
