/** What all parts of one controller share: the directory, the time and the counters. */
package tv.tiercast.controller.node;
