/**
 * Who gets the room at a site with a tree of links. Start at {@code TreePlan}, which {@code TreeShedding} fits and {@code TreeRaising}
 * improves. {@code TreeCut} and {@code TreeRationing} make records from those two.
 */
package tv.tiercast.core.plan.tree;
