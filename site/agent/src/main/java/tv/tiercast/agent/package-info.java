/** The site agent. {@code AgentNode} runs one {@code AgentLane} for each thread; docs/agent.md describes it. */
package tv.tiercast.agent;
