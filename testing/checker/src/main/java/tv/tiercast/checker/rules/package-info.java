/** One rule for each promise. {@code Rules} lists them. */
package tv.tiercast.checker.rules;
