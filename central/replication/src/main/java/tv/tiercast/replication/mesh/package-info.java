/** The links between controllers, and the verdict on who is up. */
package tv.tiercast.replication.mesh;
