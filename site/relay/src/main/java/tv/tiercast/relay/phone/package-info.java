/** Players that know only HTTP. Start at {@code Phones}, which gives each genuine ticket a {@code Phone}. */
package tv.tiercast.relay.phone;
