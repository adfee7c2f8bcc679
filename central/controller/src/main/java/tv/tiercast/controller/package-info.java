/** The controller, which plans sites and replicates its decisions. Start at {@code ControllerNode}. */
package tv.tiercast.controller;
