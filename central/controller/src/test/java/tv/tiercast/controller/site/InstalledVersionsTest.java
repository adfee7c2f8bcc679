package tv.tiercast.controller.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tv.tiercast.core.ledger.Ledger;
import tv.tiercast.protocol.ledger.SiteRecord;
import tv.tiercast.protocol.site.Mend;

/** A replica that has heard no owner applies a cut at version 2, and a new agent reads version 1 from a disk. */
class InstalledVersionsTest {
    private final Ledger ledger = new Ledger(0);
    private final InstalledVersions installed = new InstalledVersions();
    private final ViewerHistory.Move cut = new ViewerHistory.Move(9, 2, 0, 1, 400, false, true, true);

    @ParameterizedTest
    @CsvSource({"0, 4", "1, 1"})
    void aLaterRecordThatLogsTheOwnersReportShowsThatTheCutWasNotInstalled(long reportedVersion, long mostVersion) {
        apply(0);
        apply(1);
        apply(reportedVersion);

        Mend question = Mend.newBuilder().setTableVersion(1).build();

        assertThat(installed.spanOf(question, List.of(cut), 4, 0).most()).isEqualTo(mostVersion);
    }

    private void apply(long installedVersion) {
        SiteRecord record = SiteRecord.newBuilder()
                .setVersion(ledger.version() + 1)
                .setInstalledVersion(installedVersion)
                .build();
        installed.note(record, ledger);
        ledger.apply(record);
    }
}
