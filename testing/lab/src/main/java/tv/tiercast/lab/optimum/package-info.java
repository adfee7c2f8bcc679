/** The exact best plan for a site, worked out apart from the product's planner. */
package tv.tiercast.lab.optimum;
