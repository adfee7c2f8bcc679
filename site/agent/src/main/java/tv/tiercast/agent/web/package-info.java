/** HTTP, WebSocket and CMCD, translated into the viewer protocol. Start at {@code WebGateway}. */
package tv.tiercast.agent.web;
