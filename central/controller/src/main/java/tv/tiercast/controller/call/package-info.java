/** Carries an operator's call from this controller to the shard that can answer it. */
package tv.tiercast.controller.call;
