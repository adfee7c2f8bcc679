/** The platform on real threads, sockets and files. Start at {@code RealPlatform}. */
package tv.tiercast.runtime.real;
