package tv.tiercast.api.wire;

import tv.tiercast.api.model.CertificateRequest;
import tv.tiercast.api.model.IssuedJoinTokens;
import tv.tiercast.api.model.JoinTokenRequest;
import tv.tiercast.api.model.MachineCertificates;
import tv.tiercast.api.model.MachineChoice;
import tv.tiercast.api.model.MachineList;
import tv.tiercast.api.wire.Endpoint.Kind;

/** The calls by which sites' machines get their certificates. */
public final class EnrolmentEndpoints {
    public static final Endpoint<JoinTokenRequest, IssuedJoinTokens> TOKENS = new Endpoint<>(
            "POST",
            "/v1/enrolment/tokens",
            Kind.CHANGE,
            JoinTokenRequest.getDefaultInstance(),
            IssuedJoinTokens.getDefaultInstance(),
            "Issues a token for each of these sites' machines, in place of any unused one");
    public static final Endpoint<MachineChoice, MachineList> LIST = new Endpoint<>(
            "GET",
            "/v1/enrolment",
            Kind.READ,
            MachineChoice.getDefaultInstance(),
            MachineList.getDefaultInstance(),
            "The machines that have enrolled, or have a token");
    public static final Endpoint<MachineChoice, MachineList> REVOKE_TOKENS =
            change("revoke-tokens", "Revokes machines' unused tokens");
    public static final Endpoint<MachineChoice, MachineList> STOP =
            change("stop", "Stops machines' renewals, and revokes their unused tokens");
    public static final Endpoint<MachineChoice, MachineList> RESUME =
            change("resume", "Lets stopped machines renew again");
    public static final Endpoint<CertificateRequest, MachineCertificates> CERTIFICATES = new Endpoint<>(
            "POST",
            "/v1/enrolment/certificates",
            Kind.MACHINE,
            CertificateRequest.getDefaultInstance(),
            MachineCertificates.getDefaultInstance(),
            "Enrols a machine, or renews its certificates. 'tiercast keys join' and 'keys refresh' call it");

    private EnrolmentEndpoints() {}

    private static Endpoint<MachineChoice, MachineList> change(String verb, String summary) {
        return new Endpoint<>(
                "POST",
                "/v1/enrolment/" + verb,
                Kind.CHANGE,
                MachineChoice.getDefaultInstance(),
                MachineList.getDefaultInstance(),
                summary);
    }
}
