package tv.tiercast.controller.operator;

/** A named check. A controller is ready when every check that is {@code neededForReadiness} passes. */
public record HealthCheck(String name, boolean passing, boolean neededForReadiness, String detail) {}
