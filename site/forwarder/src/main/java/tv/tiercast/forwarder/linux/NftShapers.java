package tv.tiercast.forwarder.linux;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tv.tiercast.runtime.OperationFailedException;

/** Finds nftables rules on an interface that limit video or send it elsewhere. The kernel shows them only with CAP_NET_ADMIN. */
final class NftShapers implements AutoCloseable {
    private static final byte NETDEV = 5;
    private static final int CHAIN_NAME = 3;
    private static final int CHAIN_HOOK = 4;
    private static final int HOOK_NUMBER = 1;
    private static final int HOOK_DEVICE = 3;
    private static final int HOOK_DEVICES = 4;
    private static final int RULE_STEPS = 4;
    private static final int STEP_NAME = 1;
    private static final int STEP_DATA = 2;
    private static final int META_KEY = 2;
    private static final int META_PROTOCOL = 16;
    private static final int PAYLOAD_BASE = 2;
    private static final int PAYLOAD_OFFSET = 3;
    private static final int IP_HEADER = 1;
    private static final int IP_PROTOCOL_AT = 9;
    private static final int COMPARISON = 2;
    private static final int COMPARED_WITH = 3;
    private static final int EQUALS = 0;
    private static final int UDP = 17;

    private final @Nullable Netlink netlink = open();

    boolean shapes(String device, boolean incoming) {
        List<NetlinkAttributes> chains = dump(NftSets.GET_CHAINS, NetlinkAttributes.NONE);
        Set<String> tables = chains.stream()
                .filter(chain -> isOn(chain.get(CHAIN_HOOK), device, incoming))
                .map(chain -> chain.get(NftSets.TABLE_NAME).text())
                .collect(Collectors.toSet());
        // A rule may jump to any chain of its table that has no hook.
        return chains.stream()
                .filter(chain -> tables.contains(chain.get(NftSets.TABLE_NAME).text()))
                .filter(chain -> chain.all(CHAIN_HOOK).isEmpty() || isOn(chain.get(CHAIN_HOOK), device, incoming))
                .flatMap(chain -> dump(NftSets.GET_RULES, chain).stream())
                .anyMatch(NftShapers::mayShapeVideo);
    }

    @Override
    public void close() {
        if (netlink != null) {
            netlink.close();
        }
    }

    private static boolean isOn(NetlinkAttributes hook, String device, boolean incoming) {
        return number(hook, HOOK_NUMBER) == (incoming ? 0 : 1)
                && Stream.concat(
                                hook.all(HOOK_DEVICE).stream(),
                                hook.get(HOOK_DEVICES).all(NftSets.LIST_ELEMENT).stream())
                        .anyMatch(name -> name.text().equals(device));
    }

    /** Firewalls often limit ICMP or TCP, which is no shaper of video. */
    private static boolean mayShapeVideo(NetlinkAttributes rule) {
        boolean hasReadProtocol = false;
        for (NetlinkAttributes step : rule.get(RULE_STEPS).all(NftSets.LIST_ELEMENT)) {
            String name = step.get(STEP_NAME).text();
            NetlinkAttributes data = step.get(STEP_DATA);
            if (name.equals("limit") || name.equals("fwd")) {
                return true;
            }
            if (hasReadProtocol
                    && name.equals("cmp")
                    && number(data, COMPARISON) == EQUALS
                    && data.get(COMPARED_WITH).get(NftSets.DATA_VALUE).number() != UDP) {
                return false;
            }
            hasReadProtocol = (name.equals("meta") && number(data, META_KEY) == META_PROTOCOL)
                    || (name.equals("payload")
                            && number(data, PAYLOAD_BASE) == IP_HEADER
                            && number(data, PAYLOAD_OFFSET) == IP_PROTOCOL_AT);
        }
        return false;
    }

    private static long number(NetlinkAttributes in, int attribute) {
        return in.get(attribute).bigEndian(0, 4);
    }

    private List<NetlinkAttributes> dump(int type, NetlinkAttributes ofChain) {
        List<NetlinkAttributes> found = new ArrayList<>();
        if (netlink != null) {
            netlink.request(type, Netlink.DUMP).put(new byte[] {NETDEV, 0, 0, 0});
            if (type == NftSets.GET_RULES) {
                netlink.put(NftSets.TABLE_NAME, ofChain.get(NftSets.TABLE_NAME).text());
                netlink.put(NftSets.RULE_CHAIN, ofChain.get(CHAIN_NAME).text());
            }
            netlink.send(answer -> found.add(new NetlinkAttributes(answer).after(NftSets.NFGEN_BYTES)));
        }
        return found;
    }

    private static @Nullable Netlink open() {
        try {
            return new Netlink(Netlink.NETFILTER);
        } catch (OperationFailedException e) {
            return null; // a kernel without netfilter has no such rules
        }
    }
}
