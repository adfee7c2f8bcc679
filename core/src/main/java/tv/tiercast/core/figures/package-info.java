/** The figures that sites report for the metrics, and that controllers add up. Start at {@link tv.tiercast.core.figures.ServiceTally}. */
package tv.tiercast.core.figures;
