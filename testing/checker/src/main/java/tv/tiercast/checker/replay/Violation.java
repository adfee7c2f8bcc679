package tv.tiercast.checker.replay;

import java.util.List;

/**
 * One broken promise.
 *
 * @param viewer 0 if it concerns the whole site
 * @param atS seconds from the start of measuring
 * @param events what was seen of the viewer and the site around then
 */
public record Violation(Promise promise, int site, long viewer, double atS, String what, List<String> events) {}
