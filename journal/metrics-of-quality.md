# Where the metrics of quality come from

**Problem.** In a trial of 0.5.0 as a buyer would make it, no metric had a channel, a priority, a score or a request's time, and a page named no site.

| Source | For | Against |
|---|---|---|
| The controller, at each scrape | No new message | A score needs the viewer's link, which a controller will no longer have. It would look at two million viewers for each scrape, and cannot time a request. |
| The history | It has need and refusals already | It works from records, so it has no score and no times. |
| **The site's agent, every 10 s** | It has the links, the queue and the clock. The work is spread over the sites. | An agent that dies loses up to 10 s of counts. |

Gauges go to every replica, and the leader exports them. Counts go as differences to one replica alone, which adds them to its own. So sums over controllers are right through any change of leader, with no state for each site.
Running totals would survive a lost frame, but a new leader would have to know what the old one had already exported.

**Bounding the series.** Refusals by reason and priority for each site would be up to 400,000 series at 6,000 sites, and two histograms 190,000 more, so those are for the whole fleet. The history answers for one site. A channel has series only for tiers in the catalog, so a bad site can add none.

**Paging.** A `site` label on the alerts would make 3,000 pages of one outage, and would change the labels by which operators route 0.5.0's alerts. The sites and the cause are annotations, which a query fills in.
A link needs a host, and the manual has none, so each controller serves its own release's on-call page.

**Not measured.** The dashboard's queries run against a real Prometheus in `PrometheusIT`, but the file has not been opened in Grafana. A short site makes one whole plan for its need every 10 s, on its lane, and that has not been timed at 50,000 viewers.
