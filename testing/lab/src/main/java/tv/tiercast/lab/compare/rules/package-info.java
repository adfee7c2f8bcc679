/** The rules that a comparison plays. {@code Contender} lists them. */
package tv.tiercast.lab.compare.rules;
