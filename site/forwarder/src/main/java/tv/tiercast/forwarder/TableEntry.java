package tv.tiercast.forwarder;

import java.io.IOException;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.protocol.forwarder.LogRegister;
import tv.tiercast.storage.UnknownFormatException;

/** One record of the {@link TableLog}: an install, or a {@link Register}. */
@SuppressWarnings("ArrayRecordComponent") // the log takes the array as it is
record TableEntry(ForwarderCall call, byte[] bytes) {
    private static final byte FORMAT = 1;

    /** It has no table, so a release that knows no registers skips them. */
    private static final int NO_SITE = -1;

    static TableEntry of(int site, Install install) {
        Install.Builder saved = install.toBuilder().clearFallback().clearSavedFallback();
        if (install.hasFallback()) {
            saved.setSavedFallback(install.getFallback());
        }
        return of(ForwarderCall.newBuilder().setSite(site).setInstall(saved).build());
    }

    static TableEntry of(LogRegister register) {
        return of(ForwarderCall.newBuilder()
                .setSite(NO_SITE)
                .setRegister(register)
                .build());
    }

    static TableEntry parse(byte[] bytes) throws IOException {
        if (bytes[0] != FORMAT) {
            throw new UnknownFormatException(
                    "its tables are in format " + bytes[0] + "; this release reads format " + FORMAT);
        }
        return new TableEntry(ForwarderCall.parser().parseFrom(bytes, 1, bytes.length - 1), bytes);
    }

    int site() {
        return call.getSite();
    }

    boolean isRegister() {
        return site() == NO_SITE;
    }

    /** Whether it makes the site's earlier entries needless. */
    boolean isWhole() {
        return call.getInstall().hasSnapshot() && call.getInstall().hasNote();
    }

    private static TableEntry of(ForwarderCall call) {
        byte[] bytes = new byte[1 + call.getSerializedSize()];
        bytes[0] = FORMAT;
        call.toByteString().copyTo(bytes, 1);
        return new TableEntry(call, bytes);
    }
}
