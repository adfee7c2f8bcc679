package tv.tiercast.config.yaml;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.runtime.BadInputException;

class YamlMapTest {
    private static YamlMap parse(String text) {
        return YamlMap.parse(Path.of("dir", "f.yaml"), text);
    }

    @Test
    void readsValuesAsTheCallerAsks() {
        YamlMap map = parse("count: 2_000\nname: no\nshare: 1e-2\non: yes\nkeys: ../keys\nsites: [1, 2]");

        assertThat(map.integer("count", 0, 0, 5000)).isEqualTo(2000);
        assertThat(map.text("name", "")).isEqualTo("no");
        assertThat(map.number("share", 0, 0, 1)).isEqualTo(0.01);
        assertThat(map.bool("on", false)).isTrue();
        assertThat(map.require("keys").path()).isEqualTo(Path.of("dir", "..", "keys"));
        assertThat(map.list("sites")).hasSize(2);
        assertThat(map.map("absent").integer("x", 7, 0, 9)).isEqualTo(7);
        assertThat(parse("# nothing").keys()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            cuont: 1         | f.yaml:2: unknown key 'cuont'
            count: many      | f.yaml:2: 'count' must be a whole number from 0 to 9, not 'many'
            count: 10        | f.yaml:2: 'count' must be a whole number from 0 to 9, not '10'
            count: 1.5       | f.yaml:2: 'count' must be a whole number
            count: .nan      | f.yaml:2: 'count' must be a whole number
            count: [1]       | not a list
            count:           | not empty
            name: again      | f.yaml:2: 'name' is already given on line 1
            count: [1        | f.yaml:2: expected ',' or ']'
            other: 1         | f.yaml:1: 'count' is missing
            """)
    void errorsNameFileAndLine(String secondLine, String message) {
        assertThatThrownBy(() -> parse("name: x\n" + secondLine)
                        .allow("name", "count", "other")
                        .require("count")
                        .integer(0, 9))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void refusesWhatIsNotUtf8(@TempDir Path folder) throws IOException {
        Path file = Files.write(folder.resolve("f.yaml"), new byte[] {'a', ':', ' ', (byte) 0xE9});

        assertThatThrownBy(() -> YamlMap.load(file)).hasMessageEndingWith("f.yaml: is not UTF-8 text");
    }
}
