# Example alerts. docs/reference/monitoring.md explains the metrics and what to do.
# They assume that the scrape job is named "slipway".
groups:
  - name: slipway-server # for every mirror and origin node
    rules:
      - alert: SlipwayDown
        expr: up{job="slipway"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer"
      - alert: SlipwayBehind
        expr: slipway_lag_seconds > 3600 and slipway_version > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been behind for {{ $value | humanizeDuration }}"
      - alert: SlipwayStalled
        expr: slipway_newest_known_version > slipway_version and rate(slipway_sync_fetched_bytes_total[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind and fetching nothing"
      - alert: SlipwayCannotKeepUp
        expr: slipway_sync_cannot_keep_up == 1
        for: 6h
        labels: {severity: info}
        annotations:
          summary: "The tree changes faster than {{ $labels.instance }} can download it"
      - alert: SlipwayDiskFull
        expr: slipway_sync_disk_full == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has stopped syncing for want of room"
      - alert: SlipwayDamage
        expr: slipway_store_damaged_objects > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hasn't repaired {{ $value }} damaged objects"
      - alert: SlipwayHeartbeatStale
        expr: slipway_heartbeat_age_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} last heard from the origin {{ $value | humanizeDuration }} ago"
      - alert: SlipwayRefusingReads
        expr: |
          sum by (instance) (rate(slipway_http_requests_total{route="read", code="503"}[5m]))
            / sum by (instance) (rate(slipway_http_requests_total{route="read"}[5m])) > 0.01
          or sum by (instance) (rate(slipway_http_turned_away_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is sending clients elsewhere"

  - name: slipway-origin # only for whoever scrapes the origin
    rules:
      - alert: SlipwayNoLeader
        expr: absent(slipway_origin_member_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The origin has no leader, so nothing can be published"
      - alert: SlipwayMemberUnhealthy
        # Only the leader is in touch with every member, so take its word.
        expr: slipway_origin_member_healthy == 0 and on (instance) slipway_origin_leading == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Origin member {{ $labels.member }} doesn't count towards a quorum"
      - alert: SlipwayFleetBehind
        expr: max(slipway_fleet_mirrors{state="current"}) / sum(max by (state) (slipway_fleet_mirrors)) < 0.5
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the mirrors are current"
      - alert: SlipwaySlowSpread
        expr: max(slipway_fleet_spread_seconds{reached="half"}) > 60
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Versions take {{ $value | humanizeDuration }} to reach half of the mirrors"

  - name: slipway-publishing # for whoever runs the jobs that publish
    rules:
      - alert: SlipwayNothingPublished
        expr: min(slipway_origin_last_publish_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last publish was {{ $value | humanizeDuration }} ago"
      - alert: SlipwayPublishesRefused
        expr: sum by (reason) (increase(slipway_origin_refusals_total{reason!="conflict"}[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The origin has refused a publish: {{ $labels.reason }}"
      - alert: SlipwayPublishesConflict
        # Some conflicts are normal, since a job that meets one tries again.
        expr: sum(increase(slipway_origin_refusals_total{reason="conflict"}[30m])) > sum(increase(slipway_origin_publishes_total[30m]))
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Most publishes end in a conflict"
      - alert: SlipwayStageForgotten
        expr: min(slipway_origin_oldest_staged_seconds) > 14 * 86400
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "A change has been staged for {{ $value | humanizeDuration }}"
