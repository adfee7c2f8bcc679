/** Says where a run's time went, beside the least that its machines could need. Start with {@link TimeTable}. */
package tv.tiercast.lab.table;
