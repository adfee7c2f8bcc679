/** Who gets the uplink. {@code AmplePlan} is the usual case, and {@code Rationing} the general one. */
package tv.tiercast.core.plan.ration;
