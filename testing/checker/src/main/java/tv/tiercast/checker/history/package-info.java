/** The files in which a run is recorded. {@code History} reads them. */
package tv.tiercast.checker.history;
