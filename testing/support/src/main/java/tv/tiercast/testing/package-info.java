/** Annotations for the tests of every module. */
package tv.tiercast.testing;
