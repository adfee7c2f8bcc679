/** The controller, which keeps what the sites decide and what operators declare. Start at {@code ControllerNode}. */
package tv.tiercast.controller;
