/** YAML whose errors name file and line. */
package tv.tiercast.config.yaml;
