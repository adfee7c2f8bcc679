/** The real processes of a run: where they go, how they start and how faults strike them. Start at {@code ProcessFleet}. */
package tv.tiercast.lab.fleet;
