/** The cluster's certificate authority, and a node's keys. */
package tv.tiercast.runtime.keys;
