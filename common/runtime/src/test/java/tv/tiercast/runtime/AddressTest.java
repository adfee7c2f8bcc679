package tv.tiercast.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class AddressTest {
    @Test
    void anIpv6AddressIsReadWithOrWithoutBracketsAndWrittenWithThem() {
        assertThat(Address.parse("[fd00::2]:7100"))
                .isEqualTo(Address.parse("fd00::2:7100"))
                .isEqualTo(new Address("fd00::2", 7100))
                .hasToString("[fd00::2]:7100");
        assertThat(Address.parse("c0:7100")).hasToString("c0:7100");
    }

    @Test
    void oneWithoutAPortIsRefused() {
        assertThatThrownBy(() -> Address.parse("fd00::2")).hasMessageContaining("[::1]:7100");
        assertThatThrownBy(() -> Address.parse("[fd00::2]")).hasMessageContaining("host:port");
    }

    @Test
    void aHostThatWouldNotReadBackIsRefused() {
        for (String text : List.of("[[]]:7130", "[ ]:7132", "a b:1", "a\u001b:1", "\ud83c:1", "[::1%[]]:1")) {
            assertThatThrownBy(() -> Address.parse(text)).as(text).isInstanceOf(BadInputException.class);
        }
        assertThat(Address.parse("[fe80::1%eth0.5]:1")).hasToString("[fe80::1%eth0.5]:1");
    }
}
