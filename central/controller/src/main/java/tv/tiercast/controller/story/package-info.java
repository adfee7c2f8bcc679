/** What a replica remembers of a site for queries: its viewers' moves, its load and its owner's reports. */
package tv.tiercast.controller.story;
