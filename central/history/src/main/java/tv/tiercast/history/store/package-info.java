/** One controller's Parquet files. Start with {@link tv.tiercast.history.store.HistoryFolder}. */
package tv.tiercast.history.store;
