/**
 * The {@code priority} promise. {@link tv.tiercast.checker.priority.PriorityRule} says what is judged and when, and
 * {@code PassedOver} is the definition that it all rests on.
 */
package tv.tiercast.checker.priority;
