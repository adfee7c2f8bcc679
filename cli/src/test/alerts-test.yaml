# promtool test rules cli/src/test/alerts-test.yaml
rule_files: [../dist/monitoring/alerts.yaml]
tests:
  - name: a site's alert outlives the scrape of its leader, and then of every controller
    interval: 1m
    input_series:
      - {series: 'up{job="tiercast",instance="c0"}', values: 1 1 0x8}
      - {series: 'tiercast_region_sites{instance="c0",region="north",condition="cut_off"}', values: 2 2 stale}
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="cut_off"}', values: 2x4 stale}
      - {series: 'tiercast_shards_unserved{instance="c1"}', values: 0x4 stale}
      - {series: 'tiercast_alarm{instance="c1",alarm="disk",severity="critical"}', values: 1x4 stale}
    alert_rule_test:
      - eval_time: 4m
        alertname: TiercastSiteCutOff
        exp_alerts: &cut_off
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: 2 sites are cut off from the controllers, runbook: "docs/on-call.md#site_cut_off", runbook_url: "https://c0/runbook#site_cut_off", sites: "", cause: ""}
      - {eval_time: 8m, alertname: TiercastSiteCutOff, exp_alerts: *cut_off}
      - eval_time: 8m
        alertname: TiercastAlarm
        exp_alerts:
          - exp_labels: {severity: critical, alarm: disk}
            exp_annotations: {summary: "tiercast status shows the alarm disk", runbook: "docs/on-call.md#disk", runbook_url: "https://c0/runbook#disk", sites: "", cause: ""}
      - eval_time: 4m
        alertname: TiercastScrapeFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: tiercast, instance: c0}
            exp_annotations: {summary: Prometheus cannot scrape c0, runbook: "docs/on-call.md#scrape", runbook_url: "https://c0/runbook#scrape"}

  - name: one parked viewer pages, whatever has parked it
    interval: 1m
    input_series:
      - {series: 'tiercast_region_viewers_parked{instance="c0",region="north"}', values: 1x3}
    alert_rule_test:
      - eval_time: 2m
        alertname: TiercastViewersParked
        exp_alerts:
          - exp_labels: {severity: critical, region: north}
            exp_annotations: {summary: 1 viewers are parked on the slate, runbook: "docs/on-call.md#viewers_parked", runbook_url: "", sites: "", cause: ""}

  - name: a controller that is no longer scraped does not keep an alert firing
    interval: 1m
    input_series:
      - {series: 'tiercast_region_sites{instance="c0",region="north",condition="cut_off"}', values: 2 2 stale}
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="cut_off"}', values: 2 2 2 0x4}
      - {series: 'tiercast_shards_unserved{instance="c1"}', values: 0x7}
      - {series: 'tiercast_alarm{instance="c0",alarm="disk",severity="critical"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: TiercastSiteCutOff, exp_alerts: []}
      - {eval_time: 4m, alertname: TiercastAlarm, exp_alerts: []}

  - name: a fault that has ended does not page again when every scrape fails
    interval: 1m
    input_series:
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="cut_off"}', values: 2 2 stale}
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="forwarder_down"}', values: 2 2 stale}
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="budget_pending"}', values: 2 2 stale}
      - {series: 'tiercast_region_viewers_parked{instance="c0",region="north"}', values: 9 stale}
      - {series: 'tiercast_region_viewers_parked{instance="c1",region="north"}', values: 9 9 0 0 0 stale}
      - {series: 'tiercast_alarm{instance="c1",alarm="disk",severity="critical"}', values: 1 1 stale}
      - {series: 'tiercast_shards_unserved{instance="c1"}', values: 0x4 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: TiercastSiteCutOff, exp_alerts: []}
      - {eval_time: 9m, alertname: TiercastForwarderDown, exp_alerts: []}
      - {eval_time: 9m, alertname: TiercastBudgetPending, exp_alerts: []}
      - {eval_time: 9m, alertname: TiercastViewersParked, exp_alerts: []}
      - {eval_time: 9m, alertname: TiercastAlarm, exp_alerts: []}

  - name: the last values stand for an hour, and advice alerts nobody
    interval: 1m
    input_series:
      - {series: 'up{job="tiercast",instance="c0"}', values: 0x90}
      - {series: 'tiercast_region_sites{instance="c1",region="north",condition="cut_off"}', values: 2x4 stale}
      - {series: 'tiercast_alarm{instance="c1",alarm="no_standby",severity="advice"}', values: 1x4 stale}
      - {series: 'tiercast_shards_unserved{instance="c1"}', values: 0x4 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: TiercastAlarm, exp_alerts: []}
      - {eval_time: 60m, alertname: TiercastSiteCutOff, exp_alerts: *cut_off}
      - {eval_time: 70m, alertname: TiercastSiteCutOff, exp_alerts: []}

  - name: a controller that is cut off is named, and not those that it cannot hear
    interval: 1m
    input_series:
      - {series: 'tiercast_shards_unserved{instance="c0"}', values: 0x4}
      - {series: 'tiercast_controller_reachable{instance="c0",controller="1"}', values: 1x4}
      - {series: 'tiercast_controller_reachable{instance="c0",controller="2"}', values: 0x4}
      - {series: 'tiercast_shards_unserved{instance="c2"}', values: 12x4}
      - {series: 'tiercast_controller_reachable{instance="c2",controller="0"}', values: 0x4}
      - {series: 'tiercast_controller_reachable{instance="c2",controller="1"}', values: 0x4}
    alert_rule_test:
      - eval_time: 4m
        alertname: TiercastLostRedundancy
        exp_alerts:
          - exp_labels: {severity: warning, controller: "2"}
            exp_annotations: {summary: Controller 2 is unreachable; one more failure stops its shards, runbook: "docs/on-call.md#lost_redundancy", runbook_url: ""}

  - name: a dead tier pages once, and a site that refuses viewers warns
    interval: 1m
    input_series:
      - {series: 'tiercast_shards_unserved{instance="c0"}', values: 0x4}
      - {series: 'tiercast_alarm{instance="c0",alarm="tier_dead",severity="critical"}', values: 1x4}
      - {series: 'tiercast_alarm{instance="c0",alarm="site_refusing",severity="warning"}', values: 1x4}
      - {series: 'tiercast_alarm{instance="c0",alarm="pictures_damaged",severity="critical"}', values: 1x4}
    alert_rule_test:
      - eval_time: 3m
        alertname: TiercastPicturesDamaged
        exp_alerts:
          - exp_labels: {severity: critical, alarm: pictures_damaged}
            exp_annotations: {summary: "Pictures keep losing packets on their way to the sites", runbook: "docs/on-call.md#pictures_damaged", runbook_url: "", sites: "", cause: ""}
      - eval_time: 3m
        alertname: TiercastGroupSilent
        exp_alerts:
          - exp_labels: {severity: critical, alarm: tier_dead}
            exp_annotations: {summary: "Tiers do not reach their sites", runbook: "docs/on-call.md#tier_dead", runbook_url: "", sites: "", cause: ""}
      - eval_time: 3m
        alertname: TiercastAlarm
        exp_alerts:
          - exp_labels: {severity: warning, alarm: site_refusing}
            exp_annotations: {summary: "tiercast status shows the alarm site_refusing", runbook: "docs/on-call.md#site_refusing", runbook_url: "", sites: "", cause: ""}

  - name: a page names the sites of its own region, and its cause
    interval: 1m
    input_series:
      - {series: 'up{job="tiercast",instance="c0"}', values: 0x3}
      - {series: 'up{job="tiercast",instance="c1"}', values: 1x3}
      - {series: 'tiercast_region_viewers_parked{instance="c1",region="the \"old\" north"}', values: 9x3}
      - {series: 'tiercast_site_alarm{instance="c1",alarm="viewers_parked",site="3",name="Quay",region="the \"old\" north"}', values: 1x3}
      - {series: 'tiercast_site_alarm{instance="c1",alarm="viewers_parked",site="4",name="Mill",region="the \"old\" north"}', values: 1x3}
      - {series: 'tiercast_site_alarm{instance="c1",alarm="viewers_parked",site="5",name="Dune",region="south"}', values: 1x3}
      - {series: 'tiercast_alarm_detail{instance="c1",alarm="viewers_parked",detail="the budget has no room"}', values: 1x3}
    alert_rule_test:
      - eval_time: 2m
        alertname: TiercastViewersParked
        exp_alerts:
          - exp_labels: {severity: critical, region: the "old" north}
            exp_annotations:
              summary: 9 viewers are parked on the slate
              runbook: docs/on-call.md#viewers_parked
              runbook_url: https://c1/runbook#viewers_parked
              sites: 3 (Quay), 4 (Mill)
              cause: the budget has no room

  - name: an alert has the cause and the sites of its own severity, and links to the controller that was scraped last
    interval: 1m
    input_series:
      - {series: 'up{job="tiercast",instance="c0"}', values: 1 0x4}
      - {series: 'up{job="tiercast",instance="c1"}', values: 1 1 0x3}
      - {series: 'up{job="tiercast",instance="c2"}', values: 1 0x4}
      - {series: 'tiercast_alarm{alarm="no_standby",severity="warning"}', values: 1x5}
      - {series: 'tiercast_alarm_detail{alarm="no_standby",severity="advice",detail="a"}', values: 1x5}
      - {series: 'tiercast_alarm_detail{alarm="no_standby",severity="warning",detail="b"}', values: 1x5}
      - {series: 'tiercast_site_alarm{alarm="no_standby",severity="advice",site="0",name="west"}', values: 1x5}
      - {series: 'tiercast_site_alarm{alarm="no_standby",severity="warning",site="7",name="east"}', values: 1x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: TiercastAlarm
        exp_alerts:
          - exp_labels: {severity: warning, alarm: no_standby}
            exp_annotations: {summary: tiercast status shows the alarm no_standby, runbook: "docs/on-call.md#no_standby", runbook_url: "https://c1/runbook#no_standby", sites: 7 (east), cause: b}

  - name: a site stays cut off while its budget comes and goes
    interval: 1m
    input_series:
      - {series: 'up{job="tiercast",instance="c0"}', values: 1x4}
      - {series: 'tiercast_shards_unserved{instance="c0"}', values: 0x4}
      - {series: 'tiercast_region_sites{region="north",condition="cut_off"}', values: 2 stale 2 stale 2}
      - {series: 'tiercast_region_sites{region="north",condition="budget_pending"}', values: stale 2 stale 2 stale}
    alert_rule_test:
      - {eval_time: 4m, alertname: TiercastSiteCutOff, exp_alerts: *cut_off}
