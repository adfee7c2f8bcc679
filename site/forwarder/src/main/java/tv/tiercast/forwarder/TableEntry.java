package tv.tiercast.forwarder;

import java.io.IOException;
import tv.tiercast.protocol.forwarder.ForwarderCall;
import tv.tiercast.protocol.forwarder.Install;
import tv.tiercast.storage.UnknownFormatException;

/** One record of the {@link TableLog}, which is an install. Those of 0.5.0 for site -1 hold none, and change nothing. */
@SuppressWarnings("ArrayRecordComponent") // the log takes the array as it is
record TableEntry(ForwarderCall call, byte[] bytes) {
    private static final byte FORMAT = 1;

    static TableEntry of(int site, Install install) {
        Install.Builder saved = install.toBuilder().clearFallback().clearSavedFallback();
        if (install.hasFallback()) {
            saved.setSavedFallback(install.getFallback());
        }
        return of(ForwarderCall.newBuilder().setSite(site).setInstall(saved).build());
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

    private static TableEntry of(ForwarderCall call) {
        byte[] bytes = new byte[1 + call.getSerializedSize()];
        bytes[0] = FORMAT;
        call.toByteString().copyTo(bytes, 1);
        return new TableEntry(call, bytes);
    }
}
