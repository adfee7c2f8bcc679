/** Rehearses budget cuts on copies of live sites, so that a real one runs on compiled code. */
package tv.tiercast.controller.rehearsal;
