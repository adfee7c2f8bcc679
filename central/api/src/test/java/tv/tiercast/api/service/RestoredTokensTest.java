package tv.tiercast.api.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tv.tiercast.api.model.Access;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.wire.BearerTokens;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.controller.operator.SettingsEdits;
import tv.tiercast.controller.operator.SiteOrigin;
import tv.tiercast.controller.operator.UnheardOverrides;
import tv.tiercast.protocol.ticket.RevokedTokens;

class RestoredTokensTest {
    private static final TokenHash FIRST = BearerTokens.record("first", Role.OPERATOR, "one");
    private static final TokenHash SECOND = BearerTokens.record("second", Role.OPERATOR, "two");
    private static final Set<Long> FIRST_REVOKED = Set.of(BearerTokens.mark(FIRST));

    @Test
    void aTokenThatOneRestoreKeptOutlastsTheNextUnlessItIsRevokedAgain() {
        Settings kept = restore(with(FIRST), FIRST_REVOKED, "first");
        assertThat(names(kept)).containsExactly("first");
        assertThat(names(restore(kept, FIRST_REVOKED))).containsExactly("first");

        Set<Long> again = Set.copyOf(
                TokenCalls.without(Backend.accessOf(kept).getTokens(0), kept).getRevokedTokensList());
        assertThat(names(restore(kept, again))).isEmpty();
        assertThat(names(restore(with(FIRST), again))).isEmpty();
    }

    @Test
    void aTokenThatWasKeptTwiceAndThenRevokedDoesNotReturnFromTheBackupBetween() {
        Settings between = restore(with(FIRST), Set.of(), "first");
        for (Settings from : List.of(between, with(FIRST))) {
            Settings again =
                    RestoredTokens.revised(RestoredAccess.of(from, 1, List.of(), List.of("first")), Set.of(), 9);
            Set<Long> atSites =
                    Set.copyOf(TokenCalls.without(Backend.accessOf(again).getTokens(0), again)
                            .getRevokedTokensList());

            assertThat(names(restore(between, atSites))).isEmpty();
            assertThat(names(restore(between, atSites, "first")))
                    .as("kept under a clock that is behind")
                    .containsExactly("first");
        }
    }

    @Test
    void theSitesAreToldOfATokenThatARestoreLeavesOut() {
        Settings first = RestoredAccess.of(with(FIRST, SECOND), 1, List.of("second"), List.of());

        assertThat(names(restore(with(FIRST, SECOND), Set.copyOf(first.getRevokedTokensList()))))
                .containsExactly("first");
    }

    /** A key then grants another, as {@code RestoredClusterTest} shows. */
    @Test
    void aRecoveryRevokesATokenAgainEvenIfItIsTheLast() {
        assertThat(names(RestoredTokens.revised(with(FIRST, SECOND), FIRST_REVOKED, 1)))
                .containsExactly("second");
        assertThat(names(RestoredTokens.revised(with(FIRST), FIRST_REVOKED, 1))).isEmpty();
    }

    @Test
    void aTokenGrantedOnAnOldDiskIsNotTakenForALostOneThatWasRevoked() {
        Settings oldDisk = with(FIRST);
        Settings lost = TokenCalls.with(BearerTokens.record("contractor", Role.OPERATOR, "lost"), oldDisk);
        lost = TokenCalls.without(Backend.accessOf(lost).getTokens(1), lost);
        Access granted = Backend.accessOf(TokenCalls.with(SECOND, oldDisk));

        // The sites hand back all that the lost settings held, but for the tokens themselves.
        Settings told = SettingsWriter.withAccess(lost, access -> access.clear().mergeFrom(granted));

        assertThat(names(RestoredTokens.revised(told, Set.copyOf(lost.getRevokedTokensList()), 2)))
                .containsExactly("first", "second");
    }

    @Test
    void aRevocationThatTheSitesHaveForgottenBringsNoTokenBack() {
        List<Long> later = LongStream.range(0, RevokedTokens.MOST_KEPT).boxed().toList();
        Set<Long> atSites = Set.copyOf(RevokedTokens.merged(List.copyOf(FIRST_REVOKED), later));
        Settings sealedAsMany = with(FIRST, SECOND).toBuilder()
                .setLostTokenMarks(RevokedTokens.MOST_KEPT)
                .build();
        assertThat(names(restore(sealedAsMany, atSites, "second"))).containsExactly("second");

        Settings full = later.stream().reduce(with(FIRST), SettingsEdits::withRevokedToken, (one, other) -> other);
        assertThatThrownBy(() -> restore(full, atSites)).hasMessageContaining("--keep");
    }

    @Test
    void marksThatASiteMadeUpRevokeNoToken() {
        Set<Long> madeUp =
                Set.copyOf(LongStream.range(0, RevokedTokens.MOST_KEPT).boxed().toList());

        assertThat(names(restore(with(FIRST, SECOND), madeUp, "second"))).containsExactly("first", "second");
    }

    @Test
    void afterARecoveryEveryTokenIsInDoubtUntilTheSitesHaveReported() {
        Settings.Builder recovered = with(FIRST).toBuilder().setGeneration(9);
        SiteOrigin.Builder site =
                recovered.addSiteOriginsBuilder().setAwaitedIn(9).setUnheard(UnheardOverrides.getDefaultInstance());
        assertThat(RestoredTokens.isInDoubt("first", released(recovered.build())))
                .isTrue();
        assertThat(RestoredTokens.isInDoubt("second", TokenCalls.with(SECOND, recovered.build())))
                .as("one that was granted since")
                .isFalse();

        site.clearUnheard();
        assertThat(RestoredTokens.isInDoubt("first", recovered.build()))
                .as("until its word is committed")
                .isTrue();
        assertThat(RestoredTokens.isInDoubt("first", released(recovered.build())))
                .isFalse();
    }

    @Test
    void restoredTokensWaitForEverySiteThatIsNotGivenUpAndForOneAtLeast() {
        SiteOrigin heard = SiteOrigin.newBuilder().setAwaitedIn(9).build();
        SiteOrigin awaited = heard.toBuilder()
                .setSite(1)
                .setUnheard(UnheardOverrides.getDefaultInstance())
                .build();
        SiteOrigin givenUp = awaited.toBuilder().setConfigVersion(10).build();
        Settings.Builder twoSites = Settings.newBuilder().setGeneration(9);
        twoSites.getConfigBuilder().addSitesBuilder().setId(0);
        twoSites.getConfigBuilder().addSitesBuilder().setId(1);

        assertThat(List.of(List.of(heard, awaited), List.of(givenUp), List.of(heard, givenUp)))
                .map(origins -> RestoredTokens.haveReported(
                        twoSites.clone().addAllSiteOrigins(origins).build()))
                .containsExactly(false, false, true);
    }

    @Test
    void aTokenCannotEndTheDoubtAboutItselfByGivingASiteUp() {
        Settings.Builder recovered = with(FIRST).toBuilder().setGeneration(9);
        recovered.getConfigBuilder().setVersion(9).addSitesBuilder().setId(0);
        recovered.getConfigBuilder().addSitesBuilder().setId(1);
        recovered.addSiteOriginsBuilder().setAwaitedIn(9);
        recovered.addSiteOriginsBuilder().setSite(1).setAwaitedIn(9).setUnheard(UnheardOverrides.getDefaultInstance());
        assertThat(RestoredTokens.isInDoubt("first", recovered.build())).isTrue();

        // What 'config apply --give-up-unreported' stores. It asks for no key.
        Settings givenUp = SettingsEdits.withConfig(recovered.build(), recovered.getConfig());

        assertThat(RestoredTokens.isInDoubt("first", released(givenUp))).isTrue();
    }

    private static Settings released(Settings settings) {
        List<TokenHash> tokens =
                RestoredTokens.released(Backend.accessOf(settings).getTokensList(), settings);
        return SettingsWriter.withAccess(
                settings, access -> access.clearTokens().addAllTokens(tokens));
    }

    private static Settings restore(Settings backedUp, Set<Long> revokedAtSites, String... kept) {
        return RestoredTokens.revised(RestoredAccess.of(backedUp, 1, List.of(), List.of(kept)), revokedAtSites, 2);
    }

    private static Settings with(TokenHash... tokens) {
        return SettingsWriter.withAccess(Settings.getDefaultInstance(), access -> access.addAllTokens(List.of(tokens)));
    }

    private static List<String> names(Settings settings) {
        return Backend.accessOf(settings).getTokensList().stream()
                .map(TokenHash::getName)
                .toList();
    }
}
