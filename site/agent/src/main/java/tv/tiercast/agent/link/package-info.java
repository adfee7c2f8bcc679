/** A lane's links to the controllers and to its forwarder, and the lane's clock. */
package tv.tiercast.agent.link;
