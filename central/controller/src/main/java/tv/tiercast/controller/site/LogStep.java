package tv.tiercast.controller.site;

import tv.tiercast.controller.wire.SiteStep;
import tv.tiercast.protocol.ledger.SiteRecord;

/** A site's part of a log entry, and its record decoded. A leader keeps those that it made, and decodes none. */
public record LogStep(SiteStep encoded, SiteRecord record) {
    static LogStep of(SiteRecord record) {
        return new LogStep(
                SiteStep.newBuilder()
                        .setSite(record.getSite())
                        .setRecord(record.toByteString())
                        .build(),
                record);
    }

    /** Whether it brings another owner or another ledger, or is the site's report, so that the site must be heard anew. */
    boolean endsSession() {
        return record.hasOwner() || encoded.hasAdopted() || encoded.getGeneration() != 0;
    }
}
