package tv.tiercast.controller.site;

import org.jspecify.annotations.Nullable;
import tv.tiercast.controller.link.AgentLink;

/** Where an agent's message came from: its own link, or else the replica that passed it on. */
public record MessageOrigin(@Nullable AgentLink link, int passedOnBy) {}
