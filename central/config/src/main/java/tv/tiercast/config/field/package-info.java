/** What YAML maps and table rows have in common, so that a site or a tier reads the same from either. */
package tv.tiercast.config.field;
