package tv.tiercast.client;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.Address;
import tv.tiercast.runtime.Loop;
import tv.tiercast.runtime.Platform;

/** The addresses that names last had. A look-up may block for seconds, so it runs apart, and one that fails changes nothing. */
final class FoundNames {
    private final Platform platform;
    private final Loop loop;
    private final Function<Address, List<InetSocketAddress>> resolver;
    private final Consumer<Address> onFound;
    private final Map<Address, List<InetSocketAddress>> found = new HashMap<>();
    private final Set<Address> underWay = new HashSet<>();
    private @Nullable Loop lookUps;

    /** @param resolver gives all the addresses of a name, and none if it is not known */
    FoundNames(
            Platform platform,
            Loop loop,
            Function<Address, List<InetSocketAddress>> resolver,
            Consumer<Address> onFound) {
        this.platform = platform;
        this.loop = loop;
        this.resolver = resolver;
        this.onFound = onFound;
    }

    static List<InetSocketAddress> askTheSystem(Address name) {
        try {
            return Arrays.stream(InetAddress.getAllByName(name.host()))
                    .map(host -> new InetSocketAddress(host, name.port()))
                    .toList();
        } catch (UnknownHostException unknown) {
            return List.of();
        }
    }

    /** None until a look-up has worked. */
    List<InetSocketAddress> addressesOf(Address name) {
        return isNumeric(name) ? resolver.apply(name) : found.getOrDefault(name, List.of());
    }

    void note(Address name, List<InetSocketAddress> addresses) {
        found.put(name, addresses);
    }

    void lookUp(Address name) {
        if (isNumeric(name) || !underWay.add(name)) {
            return;
        }
        lookUps = lookUps != null ? lookUps : platform.newLoop("look-ups");
        lookUps.execute(() -> {
            List<InetSocketAddress> addresses = resolver.apply(name);
            loop.execute(() -> {
                underWay.remove(name);
                if (!addresses.isEmpty()) {
                    note(name, addresses);
                    onFound.accept(name);
                }
            });
        });
    }

    private static boolean isNumeric(Address name) {
        return InetAddresses.isInetAddress(name.host());
    }
}
