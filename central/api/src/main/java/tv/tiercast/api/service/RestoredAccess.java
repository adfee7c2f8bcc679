package tv.tiercast.api.service;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import tv.tiercast.api.model.AuditEntry;
import tv.tiercast.api.model.Role;
import tv.tiercast.api.model.TokenHash;
import tv.tiercast.api.wire.JsonWriter;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.ticket.RevokedTokens;
import tv.tiercast.runtime.BadInputException;

/** What a restore does to the tokens and the audit trail. Every founder gets the same result. */
public final class RestoredAccess {
    private RestoredAccess() {}

    /** Marks where the trail's gap begins, leaves out the revoked tokens, and has any but the kept ones wait for the sites. */
    public static Settings of(
            Settings backedUp, long backupWallMs, Collection<String> revoked, Collection<String> kept) {
        List<TokenHash> tokens = new ArrayList<>(Backend.accessOf(backedUp).getTokensList());
        List<AuditEntry> entries = new ArrayList<>();
        for (String name : Iterables.concat(revoked, kept)) {
            if (tokens.stream().noneMatch(token -> token.getName().equals(name))) {
                throw new BadInputException("the backup has no token named '" + name + "'; it has " + names(backedUp));
            }
        }
        Settings marked = backedUp;
        for (TokenHash token : tokens) {
            marked = revoked.contains(token.getName()) ? TokenCalls.without(token, marked) : marked;
        }
        for (String name : revoked.stream().distinct().sorted().toList()) {
            tokens.removeIf(token -> token.getName().equals(name));
            if (tokens.stream().noneMatch(token -> token.getRole() == Role.OPERATOR)) {
                throw new BadInputException("'" + name + "' is the backup's last operator token. Restore with it,"
                        + " then grant another and revoke it");
            }
            entries.add(entry(backupWallMs, "token revoke", name + ", left out by the restore"));
        }
        if (RevokedTokens.mayBeIncomplete(backedUp.getRevokedTokensList())
                && tokens.stream()
                        .noneMatch(token -> token.getRole() == Role.OPERATOR && kept.contains(token.getName()))) {
            throw new BadInputException("so many tokens have been revoked that the sites cannot tell which still hold."
                    + " Name those in --keep, with an operator's among them; the backup has " + names(backedUp));
        }
        entries.add(entry(
                backupWallMs,
                "incomplete",
                backupWallMs == 0
                        ? "restored without a backup: all earlier entries are lost, but for the budgets that sites still held"
                        : "entries from here to the restore are lost, but for the budgets that sites still held"));
        tokens.replaceAll(token -> token.toBuilder()
                .setKept(kept.contains(token.getName()))
                .setAwaitsSites(!kept.contains(token.getName()))
                .build());
        return SettingsWriter.withAccess(
                AuditEntries.addedTo(marked, entries),
                access -> access.clearTokens().addAllTokens(tokens).setRestoredFromWallMs(backupWallMs));
    }

    /** What the restore takes back, for the operator who runs it. */
    public static List<String> warnings(Settings restored) {
        return List.of(
                "These API tokens are restored, and no later one will work: " + names(restored)
                        + ". Until every site has reported, only those in --keep or in the controller's key folder work."
                        + " One that a site knows as revoked is revoked again.",
                "Each site hands back its viewers, budgets, uplink and priority overrides, and what it knows of retired"
                        + " ticket keys, revoked certificates, and later channels, devices and policy.",
                "A later change that no site had heard of is lost. Once 'tiercast status' lists no site as unreported,"
                        + " compare the network with 'tiercast config diff', and repeat any budget that was still pending."
                        + (Backend.accessOf(restored).getMachinesCount() == 0
                                ? ""
                                : " Every enrolment token is void. Give a new one to each machine that enrolled after the backup,"
                                        + " and repeat any later 'tiercast enrolment stop'."));
    }

    private static String names(Settings settings) {
        return Backend.accessOf(settings).getTokensList().stream()
                .map(token -> token.getName() + " (" + JsonWriter.label(token.getRole()) + ")")
                .collect(Collectors.joining(", "));
    }

    private static AuditEntry entry(long wallMs, String action, String detail) {
        return AuditEntries.of(wallMs, AuditEntries.NOBODY, action, detail);
    }
}
