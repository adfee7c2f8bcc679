package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.TakenBack;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.core.lineup.SiteTerms;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.NumberedRuling;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;

class OffersTest {
    private static final TicketKey FIRST_KEY = MasterKeys.generate(1, () -> 7);
    private static final long NOW_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Settings backedUp = SettingsEdits.first(network(2, 5_000), FIRST_KEY, ByteString.EMPTY);
    private final Settings restored = restoredAt(NOW_MS);

    @Test
    void oneBackupThatIsRestoredTwiceUsesNoNumberTwice() {
        Settings first = SettingsEdits.withConfig(restored, network(3, 5_000));
        Settings second = restoredAt(NOW_MS + 5_000);
        assertThat(second.getConfig().getVersion())
                .isGreaterThan(first.getConfig().getVersion());
        assertThat(second.getTicketKeysVersion()).isGreaterThan(first.getTicketKeysVersion());
        assertThat(SettingsEdits.nextTicketKeyId(second)).isGreaterThan(SettingsEdits.nextTicketKeyId(first));
    }

    @Test
    void aRecoveryNumbersPastWhatWasLostAndTakesTheCatalogBack() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(3, 5_000));
        Settings recovered = add(new Offers(true, List.of(), Map.of(), List.of()), backedUp);
        assertThat(recovered.getConfig().getVersion())
                .isGreaterThan(lost.getConfig().getVersion());
        assertThat(withCatalogOf(lost, recovered).getConfig().getChannelsCount())
                .isEqualTo(3);
    }

    @Test
    void theCatalogIsTakenBackThoughTheBackupsOnlyKeyHasBeenRetired() {
        Settings lost = SettingsEdits.withConfig(rotated(backedUp), network(3, 5_000));
        Settings taken = withCatalogOf(lost, restored);
        assertThat(taken.getConfig().getChannelsCount()).isEqualTo(3);
        assertThat(taken.getEarlierConfigsList()).containsExactly(restored.getConfig());
        assertThat(withCatalogOf(lost, taken)).isEqualTo(taken);
        assertThat(withCatalogOf(backedUp, taken)).as("an older one").isEqualTo(taken);
    }

    @Test
    void noCatalogReplacesOneThatAnOperatorHasAppliedSince() {
        Settings applied = SettingsEdits.withConfig(restored, network(4, 5_000));
        assertThat(withCatalogOf(SettingsEdits.withConfig(backedUp, network(3, 5_000)), applied)
                        .getConfig())
                .isEqualTo(applied.getConfig());
    }

    @Test
    void aClusterThatWasMadeAnewTakesNothingFromTheFormerOne() {
        Settings former = SettingsEdits.withConfig(founded(), network(3, 9_000));
        Settings anew = founded();

        assertThat(withSiteOf(former, 0, withCatalogOf(former, anew))).isEqualTo(anew);
    }

    @Test
    void aLossThatNobodyDeclaredIsNoticed() {
        Settings told = withSiteOf(SettingsEdits.withConfig(backedUp, network(2, 9_000)), 0, backedUp);
        assertThat(told.getGeneration()).isPositive();
        assertThat(told.getConfig().getSites(0).getUplinkKbps()).isEqualTo(9_000);
        assertThat(told.getUnaudited(0).getAction()).isEqualTo("incomplete");
    }

    @Test
    void aSiteHandsBackItsUplinkAndOneThatWasAddedHandsBackItself() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(2, 100_000, 7_000));
        Settings taken = withSiteOf(lost, 1, withSiteOf(lost, 0, restored));
        assertThat(taken.getConfig().getSitesList()).isEqualTo(lost.getConfig().getSitesList());
        assertThat(withSiteOf(backedUp, 0, taken)).as("an older copy").isEqualTo(taken);
    }

    @Test
    void anOperatorsLaterNetworkDecidesEverySiteThatItNamesAndNoOther() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(2, 100_000, 7_000, 6_000));
        Settings taken = SettingsEdits.withConfig(restored, network(3, 5_000, 8_000));
        for (int site = 0; site < 3; site++) {
            taken = withSiteOf(lost, site, taken);
        }
        assertThat(taken.getConfig().getSitesList())
                .extracting(SiteConfig::getUplinkKbps)
                .containsExactly(5_000L, 8_000L, 6_000L);
    }

    @Test
    void aSiteComesBackUnderARetiredKeyThoughAnOperatorHasAppliedANetwork() {
        Settings lost = SettingsEdits.withConfig(rotated(backedUp), network(3, 5_000, 7_000));
        Settings applied = SettingsEdits.withConfig(
                withSiteOf(lost, 0, SettingsEdits.trustingRetiredKeys(restored)), network(2, 9_000));
        NetworkConfig taken = withSiteOf(lost, 1, withCatalogOf(lost, applied)).getConfig();
        assertThat(taken.getChannelsCount()).isEqualTo(2);
        assertThat(taken.getSitesList()).extracting(SiteConfig::getUplinkKbps).containsExactly(9_000L, 7_000L);
    }

    @Test
    void aSiteIsAwaitedWhicheverChangePutsItBack() {
        Settings lost = SettingsEdits.withOverride(
                SettingsEdits.withConfig(backedUp, network(2, 5_000, 7_000)), 1, 7, PriorityOverrides.REVOKED);
        lost = SettingsEdits.withOverride(lost, 1, 8, Priority.PREMIUM);
        Settings putBack = SettingsEdits.withConfig(
                SettingsEdits.withConfig(restored, network(2, 9_000)), network(2, 9_000, 9_000));
        Settings taken = withSiteOf(lost, 1, SettingsEdits.withOverride(putBack, 1, 9, PriorityOverrides.REVOKED));
        assertThat(SettingsEdits.overridesOf(taken, 1).viewers()).containsExactly(7L, 8L, 9L);
    }

    @Test
    void anOverrideThatIsClearedBeforeItsSiteHasReportedStaysCleared() {
        Settings taken = withSiteOf(ruled(backedUp, 1, Priority.BASIC), 0, ruled(restored, 1, null));
        assertThat(SettingsEdits.overridesOf(taken, 0)).isEqualTo(PriorityOverrides.NONE);
    }

    @Test
    void aRetiredKeyStaysRetiredAndALostOneStillWorks() {
        Settings taken = withSiteOf(rotated(backedUp), 0, restored);
        int fresh = MasterKeys.newest(taken.getTicketKeysList()).getId();
        assertThat(SettingsEdits.ticketKeyIds(taken)).containsExactly(2, fresh);
        assertThat(view(taken).keysOf(0).getKeysList())
                .contains(TicketKey.newBuilder().setId(2).build());

        Settings retired = SettingsEdits.withoutLostKey(taken, 2);
        assertThat(withSiteOf(rotated(backedUp), 0, retired)).isEqualTo(retired);
    }

    @Test
    void aKeyThatOneSiteKnowsAsRetiredDoesNotComeBackFromAnotherThatWasAway() {
        List<TicketKey> keys = List.of(FIRST_KEY, MasterKeys.generate(2, () -> 8), MasterKeys.generate(3, () -> 9));
        Settings away = SettingsEdits.withTicketKeys(backedUp, keys.subList(0, 2));
        Settings last = SettingsEdits.withTicketKeys(away, List.of(FIRST_KEY, keys.get(2)));
        assertThat(SettingsEdits.ticketKeyIds(withSiteOf(away, 0, withSiteOf(last, 0, restored))))
                .contains(3)
                .doesNotContain(2);
    }

    @Test
    void anEntryThatAnEarlierReleaseChangedIsHandedBackToo() {
        Settings undated = backedUp.toBuilder()
                .setConfig(network(2, 9_000).toBuilder().setVersion(2))
                .build();
        Settings lost = add(new Offers(false, List.of(), Map.of(), List.of()), undated);
        assertThat(lost.getTicketKeysVersion()).isGreaterThan(undated.getTicketKeysVersion());
        assertThat(withSiteOf(lost, 0, restored).getConfig().getSites(0).getUplinkKbps())
                .isEqualTo(9_000);
    }

    @Test
    void sitesAreBelievedThoughAnEarlierReleaseRetiredTheBackupsKey() {
        Settings upgraded =
                rotated(backedUp).toBuilder().clearRetiredTicketKeys().build();
        Settings lost = SettingsEdits.withConfig(Seals.withFoundingKey(upgraded, FIRST_KEY), network(3, 9_000));
        Settings taken = withSiteOf(lost, 0, withCatalogOf(lost, restored));
        assertThat(taken.getConfig().getChannelsCount()).isEqualTo(3);
        assertThat(SettingsEdits.ticketKeyIds(taken)).contains(2).doesNotContain(1);
        assertThat(Seals.isGenuine(Seals.catalogOf(backedUp), lost))
                .as("by a cluster that has lost nothing")
                .isFalse();
    }

    @Test
    void aSitesOverridesComeBackUnderThoseOfAnOperatorSince() {
        Settings lost = ruled(ruled(backedUp, 1, PriorityOverrides.REVOKED), 2, Priority.BASIC);
        Settings taken = withSiteOf(lost, 0, ruled(restored, 2, Priority.CRITICAL));
        assertThat(SettingsEdits.overridesOf(taken, 0))
                .isEqualTo(PriorityOverrides.NONE
                        .with(1, PriorityOverrides.REVOKED)
                        .with(2, Priority.CRITICAL));
        Settings cleared = ruled(taken, 1, null);
        assertThat(withSiteOf(lost, 0, cleared)).isEqualTo(cleared);
    }

    @Test
    void aRulingThatRepeatsTheBackupsOutlastsTheSitesOlderWord() {
        Settings backup = ruled(backedUp, 1, PriorityOverrides.REVOKED);
        Settings again = ruled(
                add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(backup)),
                1,
                PriorityOverrides.REVOKED);
        Settings taken = withSiteOf(ruled(backup, 1, null), 0, again);
        assertThat(SettingsEdits.overridesOf(taken, 0).get(1)).isEqualTo(PriorityOverrides.REVOKED);
    }

    @Test
    void anOperatorsVersionStaysForARollbackWhenASiteHandsItsEntryBack() {
        Settings applied = SettingsEdits.withConfig(restored, network(3, 5_000));
        Settings taken = withSiteOf(SettingsEdits.withConfig(backedUp, network(2, 5_000, 9_000)), 1, applied);
        assertThat(taken.getEarlierConfigsList()).contains(applied.getConfig());
    }

    @Test
    void aRulingInABackupOfAnUnreportedSiteCountsOnlyIfTheSiteNeverHadIt() {
        Settings first = ruled(backedUp, 1, Priority.BASIC);
        Settings backup = ruled(restored, 1, Priority.PREMIUM);
        Settings lost = ruled(withSiteOf(first, 0, backup), 1, PriorityOverrides.REVOKED);
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(backup));
        assertThat(SettingsEdits.overridesOf(withSiteOf(lost, 0, again), 0).get(1))
                .isEqualTo(PriorityOverrides.REVOKED);
        assertThat(SettingsEdits.overridesOf(withSiteOf(first, 0, again), 0).get(1))
                .isEqualTo(Priority.PREMIUM);
    }

    @Test
    void theSealsTellHowManyRevocationsASiteCanHaveHeardOfOverAllItsHistories() {
        Settings lost = revoking(backedUp, 300);
        Settings second = withSiteOf(lost, 0, restored);
        assertThat(second.getLostTokenMarks()).isEqualTo(300);

        second = revoking(second, 150);
        assertThat(withSiteOf(second, 0, second))
                .as("its own count is not added again")
                .isEqualTo(second);
        assertThat(withSiteOf(second, 0, restoredAt(NOW_MS + 500)).getLostTokenMarks())
                .isEqualTo(450);
    }

    @Test
    void anEarlierReleasesSealTellsItByTheVersionOfTheKeys() {
        Settings lost = revoking(backedUp, RevokedTokens.MOST_KEPT);
        SiteKeys.Builder kept = view(lost).keysOf(0).toBuilder();
        kept.setSealed(
                Seals.of(view(lost).settingsOf(0).toBuilder().clearTokenMarks().build(), kept.getOverrides(), lost));

        assertThat(add(new Offers(false, List.of(), Map.of(0, kept.build()), List.of()), restored)
                        .getLostTokenMarks())
                .isEqualTo(RevokedTokens.MOST_KEPT);
    }

    private Settings revoking(Settings settings, int tokens) {
        return random.longs(tokens).boxed().reduce(settings, SettingsEdits::withRevokedToken, (one, other) -> other);
    }

    @Test
    void aRevokedCertificateIsCommitted() {
        List<String> enforced = List.of("tiercast-revocation-1 b 1700000000 c2lnbmVk");
        Settings taken = add(new Offers(false, List.of(), Map.of(), enforced), restored);
        assertThat(taken.getRevocationsList()).isEqualTo(enforced);
    }

    @Test
    void noSiteCanMakeUpWhatItHandsBack() {
        Settings lost = ruled(SettingsEdits.withConfig(backedUp, network(3, 9_000, 9_000)), 1, Priority.BASIC);
        SealedCatalog catalog = Seals.catalogOf(lost);
        assertThat(Seals.isGenuine(catalog.toBuilder().setConfig(network(9)).build(), restored))
                .isFalse();
        SealedCatalog.Builder redated = catalog.toBuilder();
        redated.getConfigBuilder().setVersion(3);
        assertThat(Seals.isGenuine(redated.build(), restored)).isFalse();
        assertThat(Seals.isGenuine(catalog, rotated(backedUp)))
                .as("under a retired key, which may have leaked")
                .isFalse();

        SiteKeys kept = view(lost).keysOf(0);
        SiteKeys raised = kept.toBuilder()
                .setOverrides(PriorityOverrides.NONE.with(1, Priority.CRITICAL).columns())
                .build();
        Settings told = add(new Offers(false, List.of(), Map.of(0, raised, 1, kept), List.of()), restored);
        assertThat(told.getConfig()).isEqualTo(restored.getConfig());
        assertThat(told.getOverridesList()).isEmpty();
    }

    @Test
    void aStopIsHandedBackThoughAnOldAgentHasDroppedItsColumn() {
        SiteKeys.Builder kept = view(ruled(backedUp, 1, PriorityOverrides.STOPPED)).keysOf(0).toBuilder();
        kept.getOverridesBuilder().clearStopped();

        Settings taken = add(new Offers(false, List.of(), Map.of(0, kept.build()), List.of()), restored);
        assertThat(SettingsEdits.overridesOf(taken, 0).get(1)).isEqualTo(PriorityOverrides.STOPPED);
    }

    @Test
    void anOverrideOutlastsTheRestoreOfABackupThatHasCountedFurther() {
        Settings laterBackup = ruled(backedUp, 1, Priority.PREMIUM);
        Settings lost = ruled(withSiteOf(backedUp, 0, restored), 2, PriorityOverrides.REVOKED);

        Settings taken = withSiteOf(lost, 0, Generations.restored(laterBackup));
        assertThat(SettingsEdits.overridesOf(taken, 0).get(2)).isEqualTo(PriorityOverrides.REVOKED);
    }

    @Test
    void aRestoreTakesBackWhatOneWithoutABackupHasSent() {
        Settings anew = withCatalogOf(backedUp, withSiteOf(backedUp, 0, withoutABackup(network(3, 5_000))));
        Settings lost = ruled(SettingsEdits.withConfig(anew, network(4, 2_000)), 2, Priority.PREMIUM);

        Settings taken = withSiteOf(lost, 0, withCatalogOf(lost, restoredAt(NOW_MS + 60_000)));
        assertThat(contents(taken)).isEqualTo(contents(lost));
        assertThat(SettingsEdits.overridesOf(taken, 0).get(2)).isEqualTo(Priority.PREMIUM);
    }

    @Test
    void aRulingOfAClusterThatWasMadeAnewOutlastsALateSite() {
        Settings lost = ruled(ruled(founded(), 1, Priority.PREMIUM), 2, Priority.PREMIUM);

        Settings taken = withSiteOf(lost, 0, ruled(founded(), 3, PriorityOverrides.REVOKED));
        assertThat(SettingsEdits.overridesOf(taken, 0).get(3)).isEqualTo(PriorityOverrides.REVOKED);
    }

    @Test
    void soDoesOneAfterARestoreWithoutABackup() {
        Settings lost = ruled(ruled(founded(), 1, Priority.PREMIUM), 2, Priority.PREMIUM);

        Settings taken = withSiteOf(lost, 0, ruled(withoutABackup(network(2, 5_000)), 3, PriorityOverrides.REVOKED));
        assertThat(SettingsEdits.overridesOf(taken, 0).viewers()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void theNumbersOfTheNewestRulingsComeBackWithThem() {
        NumberedRuling call =
                NumberedRuling.newBuilder().setViewer(1).setSequence(2).build();
        Settings lost = SettingsEdits.withNumber(ruled(backedUp, 1, PriorityOverrides.REVOKED), 0, call);

        assertThat(SettingsEdits.numberedRulings(withSiteOf(lost, 0, restored), 0))
                .containsExactly(call);
    }

    @Test
    void aBackupsOverrideOutlastsARestoreWithoutIt() {
        Settings anew = withCatalogOf(backedUp, withSiteOf(backedUp, 0, withoutABackup(network(3, 5_000))));

        Settings taken = withSiteOf(anew, 0, Generations.restored(ruled(backedUp, 1, PriorityOverrides.REVOKED)));
        assertThat(SettingsEdits.overridesOf(taken, 0).get(1)).isEqualTo(PriorityOverrides.REVOKED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreTakesNothingFromAnEarlierTrial(boolean restoredToo) {
        Settings trial = SettingsEdits.withConfig(restoredToo ? restore(founded()) : founded(), network(4, 9_000));
        Settings later = restoredAt(NOW_MS + 60_000);

        assertThat(withSiteOf(trial, 0, withCatalogOf(trial, later))).isEqualTo(later);
    }

    @Test
    void aNameThatTwoSitesClaimGoesToTheLaterOne() {
        Settings lost = SettingsEdits.withConfig(backedUp, named("", "north"));
        Settings taken = withSiteOf(lost, 1, SettingsEdits.withConfig(restored, named("north")));
        assertThat(taken.getConfig().getSitesList())
                .isEqualTo(named("north", "").getSitesList());
        assertThat(taken.getUnauditedList())
                .extracting(TakenBack::getDetail)
                .anyMatch(detail -> detail.startsWith("the names of sites 1"));
    }

    @Test
    void sitesThatHadSwappedTheirNamesGetThemBack() {
        Settings backup = SettingsEdits.withConfig(backedUp, named("north", "south"));
        Settings lost = SettingsEdits.withConfig(backup, named("south", "north"));
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(backup));
        Settings half = withSiteOf(lost, 1, again);
        assertThat(half.getConfig().getSitesList()).isEqualTo(named("", "north").getSitesList());
        assertThat(contents(withSiteOf(lost, 0, half))).isEqualTo(contents(lost));
    }

    @Test
    void theNewestCatalogCountsWholeInAnyOrderAndAfterASecondLoss() {
        Settings older = SettingsEdits.withConfig(backedUp, network(4, 5_000));
        Settings lost = SettingsEdits.withConfig(older, changedThroughout());
        Settings taken = withCatalogOf(lost, withCatalogOf(older, restored));
        assertThat(taken.getEarlierConfigs(0).getChannelsCount())
                .as("for a site to hold over")
                .isEqualTo(4);
        NetworkConfig wanted = SettingsEdits.catalogOf(lost);
        assertThat(SettingsEdits.catalogOf(taken)).isEqualTo(wanted);
        assertThat(SettingsEdits.catalogOf(withCatalogOf(older, withCatalogOf(lost, restored))))
                .isEqualTo(wanted);

        Settings half = withCatalogOf(older, restored);
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(half));
        assertThat(SiteOrigins.inDoubt(again).contains(0)).isTrue();
        assertThat(contents(withSiteOf(lost, 1, withSiteOf(lost, 0, withCatalogOf(taken, again)))))
                .isEqualTo(contents(lost));
    }

    @Test
    void aSiteThatWasRemovedBeforeItReportedIsNotAwaitedAfterTheNextRestore() {
        Settings grown = SettingsEdits.withConfig(
                restored,
                restored.getConfig().toBuilder()
                        .addSites(restored.getConfig().getSites(0).toBuilder().setId(77))
                        .build());
        Settings shrunk = SettingsEdits.withConfig(grown, restored.getConfig());

        assertThat(SiteOrigins.inDoubt(restore(shrunk)).contains(0)).isTrue();
        assertThat(SiteOrigins.inDoubt(restore(shrunk)).contains(77)).isFalse();
    }

    @Test
    void aNetworkThatGaveTheSitesUpOutlastsTheirCatalogsAndASecondRestore() {
        Settings lost = SettingsEdits.withConfig(backedUp, changedThroughout());
        Settings applied = SettingsEdits.withConfig(restored, network(1, 9_000));
        assertThat(SiteOrigins.inDoubt(applied).size()).isZero();
        assertThat(withSiteOf(lost, 0, withCatalogOf(lost, applied)).getConfig())
                .isEqualTo(applied.getConfig());

        Settings again = withCatalogOf(lost, withCatalogOf(applied, restoredAt(NOW_MS + 500)));
        assertThat(SettingsEdits.catalogOf(again)).isEqualTo(SettingsEdits.catalogOf(applied));
    }

    @Test
    void whateverChangesTheNetworkMakesAVersionSoThatNoPreviewIsOvertaken() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(1, 1_000));
        Settings half = withCatalogOf(lost, restored);
        assertThat(List.of(restored, half, withSiteOf(lost, 0, half)))
                .extracting(settings -> settings.getConfig().getVersion())
                .doesNotHaveDuplicates();
    }

    @Test
    void aVersionFromBeforeALossIsKnownByItsOwnNumberOrNotAtAll() {
        Settings lost = SettingsEdits.withConfig(restored, network(3, 5_000));
        Settings newest = SettingsEdits.withConfig(lost, network(4, 5_000));
        Settings again = withCatalogOf(newest, restore(restored));
        SiteTerms.Wanted wanted =
                view(SettingsEdits.withConfig(again, network(1, 5_000))).wantedAt(0);

        assertThat(List.of(backedUp, restored, lost, newest))
                .extracting(settings -> wanted.earlierFor(settings.getConfig().getVersion())
                        .map(NetworkConfig::getChannelsCount)
                        .orElse(0))
                .containsExactly(2, 2, 0, 4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaveToParkOutlastsARestore(boolean inTheBackup) {
        Settings allowed = SettingsEdits.allowingParking(SettingsEdits.withConfig(backedUp, network(1, 5_000)));

        SiteTerms.Wanted wanted = view(inTheBackup ? restore(allowed) : withCatalogOf(allowed, restored))
                .wantedAt(0);

        assertThat(wanted.parkingAllowedIn()).isEqualTo(2);
        assertThat(wanted.exactly(2)).contains(allowed.getConfig());
    }

    @Test
    void aCatalogThatHadNoLeaveGetsNone() {
        assertThat(withCatalogOf(SettingsEdits.withConfig(backedUp, network(1, 5_000)), restored)
                        .getParkingAllowedIn())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreWithoutABackupTakesTheWholeNetworkFromTheSites(boolean everChanged) {
        NetworkConfig.Builder running = network(3, 9_000, 8_000).toBuilder();
        running.addChannelRulesBuilder().setChannel(3);
        Settings lost = everChanged ? SettingsEdits.withConfig(founded(), running.build()) : founded(running.build());

        Settings taken = withSiteOf(lost, 0, withoutABackup(network(2, 7_000)));
        taken = withSiteOf(lost, 1, withCatalogOf(lost, taken));
        assertThat(contents(taken)).isEqualTo(contents(lost));
        assertThat(withSiteOf(lost, 1, taken)).isEqualTo(taken);
    }

    @Test
    void aSiteThatItsFileDoesNotListGivesItNoName() {
        Settings waiting = withoutABackup(network(2, 7_000));

        assertThat(withSiteOf(founded(network(3, 5_000, 5_000)), 1, waiting)).isEqualTo(waiting);
    }

    @Test
    void itFoundsAClusterOnlyOnceEverySiteHasReportedNothing() {
        Settings waiting = withoutABackup(network(2, 7_000, 7_000));
        for (int site = 0; site < 2; site++) {
            assertThat(waiting.getFoundingDue()).isTrue();
            waiting =
                    add(new Offers(false, List.of(), Map.of(site, SiteKeys.getDefaultInstance()), List.of()), waiting);
        }

        assertThat(waiting.getFoundingDue()).isFalse();
    }

    @Test
    void aLastCopyFromBeforeTheFirstStartLearnsItsClustersNameFromASite() {
        Settings lost = founded();
        Settings recovered = add(new Offers(true, List.of(), Map.of(), List.of()), Foundings.due(backedUp));

        assertThat(withSiteOf(lost, 0, recovered).getFounding()).isEqualTo(lost.getFounding());
    }

    @Test
    void versionsGoOnPastALostGenerationThatWasAheadOfTheClock() {
        Settings ahead = restoredAt(NOW_MS + 3_600_000);

        assertThat(withSiteOf(ahead, 0, restored).getConfig().getVersion())
                .isGreaterThan(ahead.getConfig().getVersion());
    }

    private Settings founded() {
        return founded(network(2, 5_000));
    }

    /** As after {@code init} and the first start. */
    private Settings founded(NetworkConfig network) {
        return add(
                new Offers(false, List.of(), Map.of(), List.of()),
                Foundings.due(SettingsEdits.first(network, FIRST_KEY, ByteString.EMPTY)));
    }

    private Settings withoutABackup(NetworkConfig file) {
        return add(
                new Offers(false, List.of(), Map.of(), List.of()),
                Generations.restoredFromFile(SettingsEdits.first(file, FIRST_KEY, ByteString.EMPTY)));
    }

    private Settings restore(Settings backup) {
        return add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(backup));
    }

    private static NetworkConfig named(String... sites) {
        NetworkConfig.Builder network = network(2).toBuilder();
        for (String name : sites) {
            int id = network.getSitesCount();
            network.addSitesBuilder()
                    .setId(id)
                    .setName(name)
                    .setUplinkKbps(5_000)
                    .setTvShare(1);
        }
        return network.build();
    }

    private static NetworkConfig changedThroughout() {
        NetworkConfig.Builder network = network(3, 1_000, 7_000).toBuilder();
        network.getChannelsBuilder(0).removeTiers(0);
        network.getPolicyBuilder().setLossEventsConstant(7);
        return network.build();
    }

    private static NetworkConfig contents(Settings settings) {
        return settings.getConfig().toBuilder().clearVersion().build();
    }

    private Settings restoredAt(long wallMs) {
        return new Offers(false, List.of(), Map.of(), List.of())
                .addTo(Generations.restored(backedUp), wallMs, random::nextLong);
    }

    private Settings withCatalogOf(Settings lost, Settings settings) {
        assertThat(Seals.isGenuine(Seals.catalogOf(lost), settings)).isTrue();
        return add(new Offers(false, List.of(Seals.catalogOf(lost)), Map.of(), List.of()), settings);
    }

    private Settings withSiteOf(Settings lost, int site, Settings settings) {
        return add(new Offers(false, List.of(), Map.of(site, view(lost).keysOf(site)), List.of()), settings);
    }

    private Settings add(Offers offers, Settings settings) {
        return offers.addTo(settings, NOW_MS + 1_000, random::nextLong);
    }

    private static Settings rotated(Settings settings) {
        return SettingsEdits.withTicketKeys(settings, List.of(MasterKeys.generate(2, () -> 8)));
    }

    private static Settings ruled(Settings settings, long viewer, @Nullable Priority priority) {
        return SettingsEdits.withOverride(settings, 0, viewer, priority);
    }

    private static NetworkConfig network(int channels, long... uplinksKbps) {
        NetworkConfig.Builder network = BuiltIn.network(channels).toBuilder().clearSites();
        for (long kbps : uplinksKbps) {
            network.addSites(SiteConfig.newBuilder()
                    .setId(network.getSitesCount())
                    .setUplinkKbps(kbps)
                    .setTvShare(1));
        }
        return network.build();
    }

    static ClusterView view(Settings settings) {
        Placement alone = new Placement(List.of(0), -1);
        return new ClusterView(
                new Directory(1, List.of(), List.of(), List.of(), alone, List.of(alone), 1, settings.toByteString()),
                null);
    }
}
