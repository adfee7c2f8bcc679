package tv.tiercast.controller.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tv.tiercast.controller.node.ClusterView;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigins;
import tv.tiercast.controller.operator.TakenBack;
import tv.tiercast.core.lineup.BuiltIn;
import tv.tiercast.protocol.CatalogVersions;
import tv.tiercast.protocol.config.ChannelConfig;
import tv.tiercast.protocol.config.NetworkConfig;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.protocol.config.TicketKey;
import tv.tiercast.protocol.ledger.Priority;
import tv.tiercast.protocol.site.SealedCatalog;
import tv.tiercast.protocol.site.SiteKeys;
import tv.tiercast.protocol.ticket.MasterKeys;
import tv.tiercast.protocol.ticket.PriorityOverrides;
import tv.tiercast.replication.Directory;
import tv.tiercast.replication.Placement;
import tv.tiercast.testing.KnownBug;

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
    void aClusterThatWasMadeAnewKeepsItsNetworkUnderANumberThatNoAgentHas() {
        Settings former = SettingsEdits.withConfig(backedUp, network(3, 9_000));
        Settings anew = SettingsEdits.first(network(4, 5_000), FIRST_KEY, ByteString.EMPTY);
        Settings told = withSiteOf(former, 0, withCatalogOf(former, anew));
        assertThat(told.getConfig().getVersion()).isGreaterThan(2);
        assertThat(told.getConfig().toBuilder().setVersion(1).build()).isEqualTo(anew.getConfig());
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
    void channelsThatAnOperatorCouldNotSeeComeBackButNoneThatWasRemoved() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(4, 5_000));
        Settings applied = SettingsEdits.withConfig(restored, network(1, 5_000));
        Settings taken = withCatalogOf(lost, applied);
        assertThat(taken.getConfig().getChannelsList())
                .extracting(ChannelConfig::getNumber)
                .containsExactly(1, 3, 4);
        assertThat(SettingsEdits.catalogVersions(taken).covers(Seals.catalogOf(lost)))
                .as("agents may give theirs up")
                .isTrue();
        assertThat(Seals.catalogOf(taken).getConfig().getVersion())
                .as("a join is no ruling, so it has the date of the operator's")
                .isEqualTo(applied.getConfig().getVersion());
        assertThat(CatalogVersions.of(Seals.catalogOf(applied)).covers(Seals.catalogOf(taken)))
                .as("an agent does not take it for the one that it has")
                .isFalse();
        assertThat(CatalogVersions.of(Seals.catalogOf(taken)).covers(Seals.catalogOf(applied)))
                .isTrue();

        Settings removed = SettingsEdits.withConfig(taken, network(1, 5_000));
        assertThat(withCatalogOf(lost, removed)).isEqualTo(removed);
    }

    @Test
    void aLostChannelStaysOutIfItsNameOrItsGroupHasBeenGivenToAnother() {
        NetworkConfig later = network(5, 5_000);
        NetworkConfig.Builder applied = network(2, 5_000).toBuilder();
        applied.getChannelsBuilder(0).setName(later.getChannels(2).getName());
        applied.getChannelsBuilder(1)
                .getTiersBuilder(0)
                .setAddress(later.getChannels(3).getTiers(1).getAddress() + 2);
        Settings taken = withCatalogOf(
                SettingsEdits.withConfig(backedUp, later), SettingsEdits.withConfig(restored, applied.build()));
        assertThat(taken.getConfig().getChannelsList())
                .extracting(ChannelConfig::getNumber)
                .containsExactly(1, 2, 5);
    }

    @Test
    void aDeviceThatAnOperatorCouldNotSeeComesBack() {
        NetworkConfig.Builder later = network(2, 5_000).toBuilder();
        later.addDevices(later.getDevices(0).toBuilder().setName("wall"));
        Settings taken = withCatalogOf(
                SettingsEdits.withConfig(backedUp, later.build()),
                SettingsEdits.withConfig(restored, network(2, 9_000)));
        assertThat(taken.getConfig().getDevicesList()).isEqualTo(later.getDevicesList());
    }

    @Test
    void aChannelComesBackAfterAChangeOfTheNetworkAndASecondLoss() {
        Settings applied = SettingsEdits.withConfig(restored, network(2, 9_000));
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(applied));
        assertThat(withCatalogOf(SettingsEdits.withConfig(backedUp, network(3, 5_000)), again)
                        .getConfig()
                        .getChannelsCount())
                .isEqualTo(3);
    }

    @Test
    void aChannelAndASiteComeBackUnderARetiredKeyThoughAnOperatorHasAppliedANetwork() {
        Settings lost = SettingsEdits.withConfig(rotated(backedUp), network(3, 5_000, 7_000));
        Settings applied = SettingsEdits.withConfig(withSiteOf(lost, 0, restored), network(2, 9_000));
        NetworkConfig taken = withSiteOf(lost, 1, withCatalogOf(lost, applied)).getConfig();
        assertThat(taken.getChannelsCount()).isEqualTo(3);
        assertThat(taken.getSitesList()).extracting(SiteConfig::getUplinkKbps).containsExactly(9_000L, 7_000L);
    }

    @Test
    void aRetiredKeyVouchesForNothingNewAndNotForEver() {
        Settings lost = SettingsEdits.withConfig(rotated(backedUp), network(3, 5_000, 7_000));
        Settings waiting = rotated(restored);
        Settings forged = SettingsEdits.withConfig(restored, network(9, 1_000));
        assertThat(Seals.isGenuine(Seals.catalogOf(forged), withSiteOf(lost, 0, restored), NOW_MS))
                .isFalse();

        long laterMs = NOW_MS + Duration.ofDays(8).toMillis();
        SealedCatalog catalog = Seals.catalogOf(SettingsEdits.withConfig(backedUp, network(3, 5_000)));
        assertThat(Seals.isGenuine(catalog, waiting, laterMs))
                .as("while a site is awaited")
                .isTrue();
        Settings heard = withSiteOf(lost, 0, restored);
        assertThat(Seals.isGenuine(catalog, heard, laterMs)).isFalse();
        assertThat(new Offers(false, List.of(), Map.of(1, view(lost).keysOf(1)), List.of())
                        .addTo(heard, laterMs, random::nextLong))
                .isEqualTo(heard);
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
        assertThat(Seals.isGenuine(Seals.catalogOf(backedUp), lost, NOW_MS))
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
    void aRevokedCertificateIsCommitted() {
        List<String> enforced = List.of("tiercast-revocation-1 b 1700000000 c2lnbmVk");
        Settings taken = add(new Offers(false, List.of(), Map.of(), enforced), restored);
        assertThat(taken.getRevocationsList()).isEqualTo(enforced);
    }

    @Test
    void noSiteCanMakeUpWhatItHandsBack() {
        Settings lost = ruled(SettingsEdits.withConfig(backedUp, network(3, 9_000, 9_000)), 1, Priority.BASIC);
        SealedCatalog catalog = Seals.catalogOf(lost);
        assertThat(Seals.isGenuine(catalog.toBuilder().setConfig(network(9)).build(), restored, NOW_MS))
                .isFalse();
        SealedCatalog.Builder redated = catalog.toBuilder();
        redated.getHistoryBuilder().addRulingsBuilder().setItem("channel 1").setVersion(Long.MAX_VALUE);
        assertThat(Seals.isGenuine(redated.build(), restored, NOW_MS)).isFalse();
        assertThat(Seals.isGenuine(catalog, rotated(backedUp), NOW_MS))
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
    void anApplyThatIsUndoneBeforeTheSitesReportOverrulesNothing() {
        Settings lost = SettingsEdits.withConfig(backedUp, changedThroughout());
        Settings undone = undone(SettingsEdits.withConfig(restored, network(4, 5_000, 8_000)));
        Settings taken = withSiteOf(lost, 1, withSiteOf(lost, 0, withCatalogOf(lost, undone)));
        assertThat(contents(taken)).isEqualTo(contents(lost));
        assertThat(withSiteOf(undone, 0, withCatalogOf(undone, withCatalogOf(lost, taken))))
                .as("copies that come again")
                .isEqualTo(taken);
        assertThat(contents(withSiteOf(taken, 0, withCatalogOf(taken, withCatalogOf(undone, restoredAt(NOW_MS + 500)))))
                        .getChannelsList())
                .as("after a second loss")
                .isEqualTo(lost.getConfig().getChannelsList());
    }

    @Test
    void anApplyCanBeUndoneAfterTheSitesHaveReported() {
        Settings lost = SettingsEdits.withConfig(backedUp, changedThroughout());
        Settings applied = SettingsEdits.withConfig(restored, network(4, 5_000));
        Settings taken = withSiteOf(lost, 1, withSiteOf(lost, 0, withCatalogOf(lost, applied)));
        assertThat(contents(undone(taken))).isEqualTo(contents(lost));
    }

    @Test
    void anApplyAfterAnUndoRulesAgain() {
        Settings lost = SettingsEdits.withConfig(backedUp, changedThroughout());
        Settings undone = undone(SettingsEdits.withConfig(restored, network(4, 5_000)));
        assertThat(SiteOrigins.inDoubt(undone).contains(0)).isTrue();
        Settings again = SettingsEdits.withConfig(undone, network(3, 5_000));
        assertThat(contents(withSiteOf(lost, 0, withCatalogOf(lost, again)))).isEqualTo(contents(again));
    }

    @Test
    void whatAnUndoneApplyHadAddedComesBackThoughAnotherApplyFollows() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(3, 5_000));
        Settings first = SettingsEdits.withConfig(restored, network(4, 5_000));
        Settings again = SettingsEdits.withConfig(undone(first), network(2, 9_000));
        Settings taken = withCatalogOf(first, withCatalogOf(lost, again));
        assertThat(taken.getConfig().getChannelsList())
                .isEqualTo(lost.getConfig().getChannelsList());
    }

    @Test
    @KnownBug("the undo dates the removal of a site that the undone apply had added")
    void aSiteThatAnUndoneApplyHadAddedComesBackThoughAnotherApplyFollows() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(2, 5_000, 7_000));
        Settings undone = undone(SettingsEdits.withConfig(restored, network(2, 5_000, 8_000)));
        Settings taken = withSiteOf(lost, 1, SettingsEdits.withConfig(undone, network(2, 9_000)));
        assertThat(taken.getConfig().getSitesCount()).isEqualTo(2);
    }

    @Test
    @KnownBug("a further loss makes an ordinary apply of the undo")
    void anUndoneApplyOverrulesNothingAfterASecondRestore() {
        Settings lost = SettingsEdits.withConfig(backedUp, changedThroughout());
        Settings undone = undone(SettingsEdits.withConfig(restored, network(4, 5_000)));
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(undone));
        assertThat(contents(withSiteOf(lost, 1, withSiteOf(lost, 0, withCatalogOf(lost, again)))))
                .isEqualTo(contents(lost));
    }

    @Test
    @KnownBug("0.4.0 leaves a forwarder's catalog on its disk, and numbers its own versions below it")
    void aNetworkThatWasAppliedAfterGoingBackOutlastsTheNextUpgrade() {
        Settings abandoned = SettingsEdits.withConfig(restored, network(4, 5_000));
        Settings undated = backedUp.toBuilder()
                .setConfig(network(3, 5_000).toBuilder().setVersion(10_002))
                .build();
        assertThat(contents(withCatalogOf(abandoned, undated))).isEqualTo(contents(undated));
    }

    @Test
    @KnownBug("the version does not cover what an undo gives, so that can change after its preview")
    void aHandBackThatChangesOnlyWhatTheUndoGivesMakesAVersion() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(1, 1_000));
        Settings applied = SettingsEdits.withConfig(restored, network(3, 5_000));
        Settings half = withCatalogOf(lost, applied);
        Settings taken = withSiteOf(lost, 0, half);
        assertThat(contents(taken)).isEqualTo(contents(applied));
        assertThat(List.of(applied, half, taken))
                .extracting(settings -> settings.getConfig().getVersion())
                .doesNotHaveDuplicates();
        assertThat(withSiteOf(lost, 0, withCatalogOf(lost, taken))).isEqualTo(taken);
        assertThat(contents(undone(taken))).isEqualTo(contents(lost));
    }

    @Test
    void anAppliedChannelStaysThoughALostOneTookItsGroups() {
        NetworkConfig.Builder later = network(2, 5_000).toBuilder();
        later.getChannelsBuilder(0).setName("renamed");
        later.getChannelsBuilder(1).setNumber(3).setName("successor");
        Settings taken = withCatalogOf(
                SettingsEdits.withConfig(backedUp, later.build()),
                SettingsEdits.withConfig(restored, network(2, 9_000)));
        assertThat(taken.getConfig().getChannelsList())
                .isEqualTo(backedUp.getConfig().getChannelsList());
        assertThat(taken.getUnauditedList())
                .extracting(TakenBack::getDetail)
                .anyMatch(detail -> detail.startsWith("channel 3"));
        assertThat(undone(taken).getConfig().getChannelsList()).isEqualTo(later.getChannelsList());
    }

    @Test
    void aLostDeviceThatAnAppliedChannelHasNoScoreForComesBackWithTheUndo() {
        NetworkConfig.Builder measured = network(2, 5_000).toBuilder();
        measured.getChannelsBuilder(1).getTiersBuilderList().forEach(tier -> {
            tier.setCodec("mpeg2");
            network(1).getDevicesList().forEach(device -> tier.putScores(device.getName(), 3));
        });
        NetworkConfig first = measured.build();
        measured.addDevices(first.getDevices(0).toBuilder().setName("wall"));
        measured.getChannelsBuilder(1).getTiersBuilderList().forEach(tier -> tier.putScores("wall", 3));
        Settings backup = SettingsEdits.withConfig(backedUp, first);
        Settings lost = SettingsEdits.withConfig(backup, measured.build());
        Settings again = add(new Offers(false, List.of(), Map.of(), List.of()), Generations.restored(backup));
        Settings taken = withCatalogOf(lost, SettingsEdits.withConfig(again, first));
        assertThat(contents(taken)).isEqualTo(contents(backup));
        assertThat(taken.getUnauditedList())
                .extracting(TakenBack::getDetail)
                .anyMatch(detail -> detail.startsWith("device wall"));
        assertThat(contents(undone(taken))).isEqualTo(contents(lost));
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
        assertThat(contents(undone(taken))).isEqualTo(contents(lost));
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
    void whatMustStayOutIsAuditedAndCanBeRolledBackTo() {
        Settings lost = SettingsEdits.withConfig(backedUp, network(3, 5_000));
        NetworkConfig.Builder applied = network(2, 5_000).toBuilder();
        applied.getChannelsBuilder(0).setName(lost.getConfig().getChannels(2).getName());
        Settings taken = withCatalogOf(lost, SettingsEdits.withConfig(restored, applied.build()));
        assertThat(taken.getUnauditedList())
                .extracting(TakenBack::getDetail)
                .singleElement()
                .asString()
                .startsWith("channel 3")
                .endsWith("rollback " + restored.getConfig().getVersion());
        assertThat(contents(undone(taken))).isEqualTo(contents(lost));
    }

    static Settings undone(Settings settings) {
        return SettingsEdits.rolledBack(
                settings,
                settings.getUnruled().getVersions(0),
                settings.getUnruled().getConfig());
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
        assertThat(Seals.isGenuine(Seals.catalogOf(lost), settings, NOW_MS)).isTrue();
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
                new Directory(
                        1,
                        List.of(),
                        List.of(),
                        List.of(),
                        Map.of(),
                        alone,
                        List.of(alone),
                        1,
                        settings.toByteString()),
                null);
    }
}
