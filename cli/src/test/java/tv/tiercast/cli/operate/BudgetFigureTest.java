package tv.tiercast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class BudgetFigureTest {
    @Test
    void aFigureThatMayBeThousandsIsRefused() {
        assertThatThrownBy(() -> kbps("2.500")).hasMessageContaining("'2.500' is ambiguous");
        assertThat(kbps("2.5")).isEqualTo(2_500);
        assertThat(kbps("0.399")).isEqualTo(399);
    }

    private static long kbps(String figure) {
        return CommandLine.populateCommand(new BudgetFigure(), "5", figure)
                .entry()
                .getKbps();
    }
}
