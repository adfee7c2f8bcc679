# Prometheus alert rules. Scrape every controller, under a job named "tiercast".
# Each alert's runbook is the section of that name in docs/on-call.md, which every controller serves as /runbook.
#
# Every controller reports the whole fleet's region_* and alarm series, so any one scrape is enough. While
# none succeeds, the `held` series keep their own last values for an hour: only what was true at
# the last scrape goes on alerting.
groups:
  - name: tiercast
    rules:
      - record: tiercast:region_sites:held
        expr: >-
          max by (region, condition) (tiercast_region_sites)
          or (tiercast:region_sites:held unless on () tiercast_shards_unserved and on () last_over_time(tiercast_shards_unserved[1h]))

      - record: tiercast:region_viewers_parked:held
        expr: >-
          max by (region) (tiercast_region_viewers_parked)
          or (tiercast:region_viewers_parked:held unless on () tiercast_shards_unserved and on () last_over_time(tiercast_shards_unserved[1h]))

      - record: tiercast:alarm:held
        expr: >-
          max by (alarm, severity) (tiercast_alarm)
          or (tiercast:alarm:held unless on () tiercast_shards_unserved and on () last_over_time(tiercast_shards_unserved[1h]))

      - record: tiercast:site_alarm:held
        expr: >-
          max by (alarm, severity, site, name, region) (tiercast_site_alarm)
          or (tiercast:site_alarm:held unless on () tiercast_shards_unserved and on () last_over_time(tiercast_shards_unserved[1h]))

      - record: tiercast:last_scraped
        expr: timestamp(up{job="tiercast"} == 1) or (tiercast:last_scraped and up) or up{job="tiercast"}

      # The controller that was scraped last. Without a quorum it soon refuses the token, but it still serves the runbook.
      - record: tiercast:runbook_host
        expr: topk(1, tiercast:last_scraped)

      - alert: TiercastNoQuorum
        expr: min(tiercast_shards_unserved) > 0 or absent(tiercast_shards_unserved)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Some sites take no joins, channel changes or budgets
          runbook: docs/on-call.md#no_quorum
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#no_quorum{{ end }}'

      - alert: TiercastBudgetPending
        expr: max by (region) (tiercast:region_sites:held{condition="budget_pending"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} cut-off sites have not applied their new budget"
          runbook: docs/on-call.md#budget_pending
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#budget_pending{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=`budget_pending`,region=%q}" $labels.region | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with "tiercast_alarm_detail{alarm=`budget_pending`}" | query }}{{ first . | label "detail" }}{{ end }}'

      - alert: TiercastForwarderDown
        expr: max by (region) (tiercast:region_sites:held{condition="forwarder_down"}) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sites have no forwarder, so no picture"
          runbook: docs/on-call.md#forwarder_down
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#forwarder_down{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=`forwarder_down`,region=%q}" $labels.region | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with "tiercast_alarm_detail{alarm=`forwarder_down`}" | query }}{{ first . | label "detail" }}{{ end }}'

      - alert: TiercastSiteCutOff
        expr: sum by (region) (tiercast:region_sites:held{condition=~"cut_off|budget_pending"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sites are cut off from the controllers"
          runbook: docs/on-call.md#site_cut_off
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#site_cut_off{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=~`site_cut_off|budget_pending`,region=%q}" $labels.region | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with "tiercast_alarm_detail{alarm=`site_cut_off`}" | query }}{{ first . | label "detail" }}{{ end }}'

      - alert: TiercastViewersParked
        expr: tiercast:region_viewers_parked:held > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} viewers are parked on the slate"
          runbook: docs/on-call.md#viewers_parked
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#viewers_parked{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=`viewers_parked`,region=%q}" $labels.region | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with "tiercast_alarm_detail{alarm=`viewers_parked`}" | query }}{{ first . | label "detail" }}{{ end }}'

      - alert: TiercastGroupSilent
        expr: tiercast:alarm:held{alarm=~"tier_dead|channel_dead|uplink_silent"}
        for: 15s
        annotations:
          summary: Tiers do not reach their sites
          runbook: "docs/on-call.md#{{ $labels.alarm }}"
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#{{ $labels.alarm }}{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with printf "tiercast_alarm_detail{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query }}{{ first . | label "detail" }}{{ end }}'

      - alert: TiercastPicturesDamaged
        expr: tiercast:alarm:held{alarm="pictures_damaged"}
        for: 15s
        annotations:
          summary: Pictures keep losing packets on their way to the sites
          runbook: "docs/on-call.md#{{ $labels.alarm }}"
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#{{ $labels.alarm }}{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with printf "tiercast_alarm_detail{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query }}{{ first . | label "detail" }}{{ end }}'

      # A controller that is cut off hears nobody, so only those that reach the most shards are believed.
      - alert: TiercastLostRedundancy
        expr: >-
          min by (controller) (tiercast_controller_reachable
          and on (instance) (tiercast_shards_unserved == scalar(min(tiercast_shards_unserved)))) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.controller }} is unreachable; one more failure stops its shards"
          runbook: docs/on-call.md#lost_redundancy
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#lost_redundancy{{ end }}'

      - alert: TiercastDiskLow
        expr: tiercast_disk_free_bytes < 2 * 1024 * 1024 * 1024 or predict_linear(tiercast_disk_free_bytes[1h], 4 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk"
          runbook: docs/on-call.md#disk
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#disk{{ end }}'

      - alert: TiercastCertificateExpiring
        expr: tiercast_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/on-call.md#certificate
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#certificate{{ end }}'

      - alert: TiercastCheckFailing
        expr: tiercast_check_passing{check=~"load|clock|planner"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails its {{ $labels.check }} check"
          runbook: docs/on-call.md#checks
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#checks{{ end }}'

      - alert: TiercastScrapeFailing
        expr: up{job="tiercast"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}"
          runbook: docs/on-call.md#scrape
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#scrape{{ end }}'

      # Every alarm of `tiercast status` that has no rule above. Advice alerts nobody.
      - alert: TiercastAlarm
        expr: >-
          tiercast:alarm:held{severity!="advice",
          alarm!~"no_quorum|budget_pending|forwarder_down|site_cut_off|viewers_parked|tier_dead|channel_dead|uplink_silent|pictures_damaged|lost_redundancy|load|clock|planner"}
        for: 1m
        annotations:
          summary: "tiercast status shows the alarm {{ $labels.alarm }}"
          runbook: "docs/on-call.md#{{ $labels.alarm }}"
          runbook_url: '{{ with query "tiercast:runbook_host" }}https://{{ first . | label "instance" }}/runbook#{{ $labels.alarm }}{{ end }}'
          sites: '{{ range $i, $site := printf "tiercast:site_alarm:held{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query | sortByLabel "site" }}{{ if $i }}, {{ end }}{{ $site.Labels.site }} ({{ $site.Labels.name }}){{ end }}'
          cause: '{{ with printf "tiercast_alarm_detail{alarm=%q,severity=%q}" $labels.alarm $labels.severity | query }}{{ first . | label "detail" }}{{ end }}'
