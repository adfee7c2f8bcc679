package tv.tiercast.api.service;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tv.tiercast.api.model.IssuedJoinTokens;
import tv.tiercast.api.model.JoinToken;
import tv.tiercast.api.model.JoinTokenRequest;
import tv.tiercast.api.model.ListedMachine;
import tv.tiercast.api.model.MachineChoice;
import tv.tiercast.api.model.MachineList;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.api.model.SiteMachine;
import tv.tiercast.api.wire.JoinTokens;
import tv.tiercast.api.wire.SiteMachines;
import tv.tiercast.controller.operator.Settings;
import tv.tiercast.protocol.config.SiteConfig;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.SiteSet;
import tv.tiercast.runtime.keys.Certificates;
import tv.tiercast.runtime.keys.SiteIssuer;

/** The operator's side of enrolment: which machines may enrol, and which may renew. */
public final class EnrolmentCalls {
    private static final int MAX_MACHINES = 20_000;
    private static final int CONTROLLERS_IN_A_TOKEN = 5;
    private static final Duration SHORTEST_TOKEN = Duration.ofSeconds(1);
    private static final Duration USUAL_TOKEN = Duration.ofDays(1);
    private static final Duration LONGEST_TOKEN = Duration.ofDays(30);
    private static final Duration SHORTEST_CERTIFICATE = Duration.ofSeconds(20);
    private static final Duration USUAL_CERTIFICATE = Duration.ofDays(30);

    private final Backend backend;
    private final AuditLog audit;
    private final CertificateCalls certificates;

    public EnrolmentCalls(Backend backend, AuditLog audit, CertificateCalls certificates) {
        this.backend = backend;
        this.audit = audit;
        this.certificates = certificates;
    }

    public IssuedJoinTokens issue(JoinTokenRequest request, String who) {
        SiteSet sites = sites(request.getSites());
        List<SiteMachine> machines = machinesOf(request);
        requireRoomFor((long) sites.size() * machines.size());
        Duration lasts = life("a token", request.getExpiresInS(), SHORTEST_TOKEN, USUAL_TOKEN, LONGEST_TOKEN);
        Duration certificatesLast = life(
                "a certificate",
                request.getCertificatesLastS(),
                SHORTEST_CERTIFICATE,
                USUAL_CERTIFICATE,
                SiteIssuer.LONGEST_LIFE);
        certificates.requireIssuer();
        List<JoinToken> tokens = newTokens(sites, machines);
        long expiresWallMs = backend.operator().expiryAfter(lasts.toMillis());
        String names =
                String.join(", ", machines.stream().map(SiteMachine::getName).toList());
        audit.change(
                who,
                AuditEntries.ENROLMENT_TOKENS,
                "tokens for " + names + " at sites " + sites,
                settings -> inviting(settings, tokens, expiresWallMs, certificatesLast));
        IssuedJoinTokens.Builder issued = IssuedJoinTokens.newBuilder().setExpiresWallMs(expiresWallMs);
        tokens.forEach(token -> issued.addTokensBuilder()
                .setSite(token.getSite())
                .setMachine(token.getMachine().getName())
                .setToken(JoinTokens.toText(token)));
        return issued.build();
    }

    public MachineList list(MachineChoice choice) {
        MachineRegister register = backend.machines();
        SiteSet sites = choice.hasSites() ? sites(choice.getSites()) : SiteSet.ALL;
        return describe(
                register, register.all().stream().filter(among(sites, choice)).toList());
    }

    public MachineList revokeTokens(MachineChoice choice, String who) {
        return change(choice, who, "enrolment revoke-tokens", null, MachineRecord.Builder::clearInvitation);
    }

    public MachineList stop(MachineChoice choice, String who) {
        return change(choice, who, "enrolment stop", true, machine -> setStopped(machine.clearInvitation(), true));
    }

    public MachineList resume(MachineChoice choice, String who) {
        return change(choice, who, "enrolment resume", false, machine -> setStopped(machine, false));
    }

    private static void setStopped(MachineRecord.Builder machine, boolean stopped) {
        if (machine.hasEnrolled()) {
            machine.getEnrolledBuilder().setStopped(stopped);
        }
    }

    /** Edits the chosen machines. {@code stopped} is null for an edit that leaves their renewals alone. */
    private MachineList change(
            MachineChoice choice,
            String who,
            String action,
            @Nullable Boolean stopped,
            Consumer<MachineRecord.Builder> edit) {
        SiteSet sites = sites(choice.getSites());
        String which = "machine" + (choice.hasMachine() ? " '" + choice.getMachine() + "'" : "") + " at sites " + sites;
        boolean mayReachLost = stopped != null
                && sites.size() > 0
                && !(choice.hasMachine() && choice.getMachine().isEmpty());
        List<MachineRecord> changed = new ArrayList<>();
        Settings after = audit.change(who, action, "each " + which, settings -> {
            MachineRegister register = MachineRegister.of(settings, backend.wallMs());
            changed.clear();
            register.all().stream()
                    .filter(among(sites, choice))
                    .map(MachineRecord::toBuilder)
                    .forEach(machine -> {
                        edit.accept(machine);
                        changed.add(machine.build());
                    });
            if (changed.isEmpty() && !(mayReachLost && register.mayHaveLostMachines())) {
                throw ApiException.notFound("no " + which + " has enrolled or has a token");
            }
            changed.forEach(register::put);
            if (stopped != null) {
                register.noteOrder(sites, choice.getMachine(), stopped);
            }
            return register.saved();
        });
        return describe(MachineRegister.of(after, backend.wallMs()), changed);
    }

    private List<JoinToken> newTokens(SiteSet sites, List<SiteMachine> machines) {
        JoinToken.Builder token = JoinToken.newBuilder()
                .setAuthoritySha256(ByteString.copyFrom(Certificates.fingerprint(certificates.authority())));
        certificates.controllers().stream()
                .limit(CONTROLLERS_IN_A_TOKEN)
                .forEach(controller -> token.putApiAddresses(controller.getId(), controller.getApi()));
        List<JoinToken> tokens = new ArrayList<>();
        for (int site : sites.stream().toArray()) {
            machines.forEach(machine -> tokens.add(token.setSite(site)
                    .setMachine(machine)
                    .setSecret(JoinTokens.newSecret())
                    .build()));
        }
        return tokens;
    }

    private Settings inviting(
            Settings settings, List<JoinToken> tokens, long expiresWallMs, Duration certificatesLast) {
        MachineRegister register = MachineRegister.of(settings, backend.wallMs());
        for (JoinToken token : tokens) {
            MachineRecord.Invitation.Builder invitation = MachineRecord.Invitation.newBuilder()
                    .setSecretHash(MachineRegister.hash(token.getSecret()))
                    .setExpiresWallMs(expiresWallMs)
                    .setGeneration(settings.getGeneration());
            invitation
                    .getTermsBuilder()
                    .addAllRoles(token.getMachine().getRolesList())
                    .setCertificatesLastS((int) certificatesLast.toSeconds());
            register.put(register.find(token.getSite(), token.getMachine().getName()).toBuilder()
                    .setInvitation(invitation)
                    .build());
        }
        if (register.all().size() > MAX_MACHINES) {
            register.forget(machine -> backend.index().find(machine.getSite()) == null);
            requireRoomFor(register.all().size());
        }
        return register.saved();
    }

    private SiteSet sites(String text) {
        if (text.isBlank()) {
            throw new BadInputException("give 'sites': numbers and ranges, a name, or all");
        }
        return SiteSet.of(backend.index().sites(text).stream().mapToInt(SiteConfig::getId));
    }

    private static Predicate<MachineRecord> among(SiteSet sites, MachineChoice choice) {
        return machine -> sites.contains(machine.getSite())
                && (!choice.hasMachine() || choice.getMachine().equals(machine.getName()));
    }

    private static List<SiteMachine> machinesOf(JoinTokenRequest request) {
        List<SiteMachine> named = request.getMachinesCount() > 0
                ? request.getMachinesList()
                : List.of(SiteMachine.newBuilder().setName(SiteMachines.MAIN).build());
        if (named.stream().map(SiteMachine::getName).distinct().count() < named.size()) {
            throw new BadInputException("a machine is named twice");
        }
        return named.stream().map(SiteMachines::checked).toList();
    }

    private static void requireRoomFor(long machines) {
        if (machines > MAX_MACHINES) {
            throw ApiException.conflict(
                    "a cluster enrols at most " + MAX_MACHINES + " machines, and this would make " + machines);
        }
    }

    private static Duration life(String what, long seconds, Duration least, Duration usual, Duration most) {
        if (seconds != 0 && (seconds < least.toSeconds() || seconds > most.toSeconds())) {
            throw new BadInputException(what + " lasts from " + least.toSeconds() + " s to " + most.toDays() + " days");
        }
        return seconds == 0 ? usual : Duration.ofSeconds(seconds);
    }

    private static MachineList describe(MachineRegister register, List<MachineRecord> machines) {
        MachineList.Builder list = MachineList.newBuilder();
        for (MachineRecord machine : machines) {
            ListedMachine.Builder listed =
                    list.addMachinesBuilder().setSite(machine.getSite()).setState(register.stateOf(machine));
            MachineRecord.Terms terms = machine.getInvitation().getTerms();
            if (machine.hasEnrolled()) {
                terms = machine.getEnrolled().getTerms();
                listed.setEnrolledWallMs(machine.getEnrolled().getWallS() * 1000);
            }
            if (register.isInvited(machine)) {
                listed.setTokenExpiresWallMs(machine.getInvitation().getExpiresWallMs());
            }
            listed.getMachineBuilder().setName(machine.getName()).addAllRoles(terms.getRolesList());
        }
        return list.build();
    }
}
