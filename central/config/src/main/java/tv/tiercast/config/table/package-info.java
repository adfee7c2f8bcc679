/** CSV tables, as people and spreadsheets save them. */
package tv.tiercast.config.table;
