package tv.tiercast.forwarder.linux;

/** The oldest version in which the upstream switch has queried in the last 260 s, which a host must speak. */
enum IgmpVersion {
    V2,
    V3,
    UNKNOWN
}
