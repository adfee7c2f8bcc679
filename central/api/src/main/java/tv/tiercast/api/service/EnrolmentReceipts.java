package tv.tiercast.api.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.security.cert.X509Certificate;
import java.util.List;
import tv.tiercast.api.model.EnrolmentReceipt;
import tv.tiercast.api.model.MachineRecord;
import tv.tiercast.runtime.BadInputException;
import tv.tiercast.runtime.Identity;
import tv.tiercast.runtime.keys.SiteIssuer;

/** Each machine keeps a signed copy of its own record, so that a restore loses no enrolment. */
final class EnrolmentReceipts {
    private EnrolmentReceipts() {}

    static EnrolmentReceipt of(MachineRecord machine, SiteIssuer issuer) {
        ByteString record = machine.toBuilder().clearInvitation().build().toByteString();
        return EnrolmentReceipt.newBuilder()
                .setRecord(record)
                .setSignature(ByteString.copyFrom(issuer.vouchFor(record.toByteArray())))
                .setIssuer(issuer.pem())
                .build();
    }

    /** What it claims, unchecked. */
    static MachineRecord recordIn(EnrolmentReceipt receipt) {
        try {
            return MachineRecord.parseFrom(receipt.getRecord());
        } catch (InvalidProtocolBufferException e) {
            throw new BadInputException("the receipt cannot be read: " + e.getMessage(), e);
        }
    }

    static boolean isGenuine(EnrolmentReceipt receipt, X509Certificate authority, MachineRegister register) {
        Identity.Issuer issuer = SiteIssuer.voucherOf(
                receipt.getRecord().toByteArray(),
                receipt.getSignature().toByteArray(),
                receipt.getIssuer(),
                List.of(authority));
        return issuer != null && !register.isRevoked(issuer);
    }
}
