/** The links from agents, and the bounded queues between them and the shards. */
package tv.tiercast.controller.link;
