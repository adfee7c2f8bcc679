package tv.tiercast.core.chain;

/** What outlasts an agent's tenures at one site. */
record SiteParts(SiteWorld world, SiteLimits limits, ForwarderCalls calls, TableCopy copy, CutDraft draft) {
    static SiteParts of(int site, SiteWorld world) {
        SiteLimits limits = new SiteLimits(world);
        ForwarderCalls calls = new ForwarderCalls(site, world);
        return new SiteParts(world, limits, calls, new TableCopy(site, calls, limits), new CutDraft());
    }
}
