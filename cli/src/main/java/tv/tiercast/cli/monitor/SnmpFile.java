package tv.tiercast.cli.monitor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.snmp4j.Snmp;
import org.snmp4j.Target;
import org.snmp4j.fluent.SnmpBuilder;
import org.snmp4j.fluent.TargetBuilder;
import org.snmp4j.security.SecurityProtocols;
import org.snmp4j.security.nonstandard.PrivAES256With3DESKeyExtension;
import org.snmp4j.smi.OctetString;
import org.snmp4j.smi.UdpAddress;
import tv.tiercast.client.Viewer;
import tv.tiercast.config.yaml.YamlMap;
import tv.tiercast.config.yaml.YamlValue;
import tv.tiercast.runtime.Address;

/** What {@code tiercast monitor --snmp} reads. It is a file since it holds secrets. */
final class SnmpFile {
    private static final int TIMEOUT_MS = 1_000;
    private static final int LEAST_PASSWORD_CHARS = 8;
    private static final int MAX_INTERFACES = 16;

    final Address address;
    final List<String> interfaces;
    final int everyMs;
    // Spares a cut the search for a member that has moved, which takes seconds at a large device. It is off since a
    // device that does renumber would give false cuts. Turn it on where ifIndex persists. See journal/snmp-rows.md.
    final boolean stableIndexes;

    private final YamlMap root;
    private final Auth auth;
    private final Privacy privacy;

    SnmpFile(Path file) {
        root = YamlMap.load(file)
                .allow(
                        "address",
                        "interfaces",
                        "every_ms",
                        "stable_indexes",
                        "community",
                        "user",
                        "auth",
                        "auth_password",
                        "privacy",
                        "privacy_password");
        address = root.require("address").parse(Address::parse);
        interfaces = root.require("interfaces").oneOrMore().stream()
                .map(YamlValue::text)
                .distinct()
                .toList();
        if (interfaces.isEmpty() || interfaces.size() > MAX_INTERFACES) {
            throw root.require("interfaces").error("needs 1 to " + MAX_INTERFACES + " names");
        }
        everyMs = root.integer("every_ms", 250, 20, 60_000);
        stableIndexes = root.bool("stable_indexes", false);
        if (root.has("community") == root.has("user")) {
            throw root.error("give either a community (SNMPv2c) or a user (SNMPv3)");
        }
        auth = root.get("auth").map(value -> value.oneOf(Auth.values())).orElse(Auth.SHA256);
        privacy =
                root.get("privacy").map(value -> value.oneOf(Privacy.values())).orElse(Privacy.AES128);
        if (root.has("user")) {
            checkPassword("auth_password");
            checkPassword("privacy_password");
        }
    }

    record Session(Snmp snmp, Target<?> target) {}

    Session open() throws IOException {
        InetSocketAddress device = address.resolve();
        if (device.isUnresolved()) {
            throw new IOException("its host is not known");
        }
        UdpAddress at = new UdpAddress(device.getAddress(), device.getPort());
        SnmpBuilder builder = new SnmpBuilder()
                .udp(new UdpAddress(Viewer.localAddressFor(device).resolve().getAddress(), 0))
                .securityProtocols(SecurityProtocols.SecurityProtocolSet.maxCompatibility)
                .addSecurityProtocol(new PrivAES256With3DESKeyExtension())
                .v2c()
                .v3()
                .usm();
        Snmp snmp = builder.build();
        TargetBuilder<UdpAddress> target =
                builder.target(at).timeout(TIMEOUT_MS).retries(1);
        if (root.has("community")) {
            OctetString community = new OctetString(root.text("community"));
            return new Session(snmp, target.v2c().community(community).build());
        }
        byte[] engine = snmp.discoverAuthoritativeEngineID(at, 2 * TIMEOUT_MS);
        if (engine == null) {
            snmp.close();
            throw new IOException("it does not answer");
        }
        target.v3()
                .user(root.text("user"), engine)
                .auth(auth.protocol)
                .authPassphrase(root.text("auth_password"))
                .priv(privacy.protocol)
                .privPassphrase(root.text("privacy_password"))
                .done();
        return new Session(snmp, target.build());
    }

    private void checkPassword(String key) {
        YamlValue value = root.require(key);
        if (value.text().length() < LEAST_PASSWORD_CHARS) {
            throw value.error("has at least " + LEAST_PASSWORD_CHARS + " characters");
        }
    }

    private enum Auth {
        SHA1(TargetBuilder.AuthProtocol.sha1),
        SHA256(TargetBuilder.AuthProtocol.hmac192sha256),
        SHA512(TargetBuilder.AuthProtocol.hmac384sha512);

        final TargetBuilder.AuthProtocol protocol;

        Auth(TargetBuilder.AuthProtocol protocol) {
            this.protocol = protocol;
        }
    }

    private enum Privacy {
        AES128(TargetBuilder.PrivProtocol.aes128),
        AES256(TargetBuilder.PrivProtocol.aes256),
        /** Cisco stretches a short key in another way than the draft standard does. */
        AES256_CISCO(TargetBuilder.PrivProtocol.aes256with3DESKeyExtension);

        final TargetBuilder.PrivProtocol protocol;

        Privacy(TargetBuilder.PrivProtocol protocol) {
            this.protocol = protocol;
        }
    }
}
