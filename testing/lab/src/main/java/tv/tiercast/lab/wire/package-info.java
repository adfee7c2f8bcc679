/** TCP proxies that delay or cut the links of a run. Start at {@code Wiring}. */
package tv.tiercast.lab.wire;
