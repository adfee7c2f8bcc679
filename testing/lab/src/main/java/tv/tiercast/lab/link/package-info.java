/** Viewers' last miles, synthetic or recorded. */
package tv.tiercast.lab.link;
