# Prometheus alert rules. They assume that one job named "relaymesh" scrapes one mesh.
groups:
  - name: relaymesh
    rules:
      - alert: RelayDown
        expr: up{job="relaymesh"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: RelayNotReady
        expr: relaymesh_ready == 0 unless on (instance) relaymesh_state{state="cordoned"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready; its /readyz names the reason"
      - alert: RelayLeftCordoned
        expr: relaymesh_state{state="cordoned"}
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been cordoned for an hour"
      - alert: RelayIsolated
        expr: relaymesh_peers{state="up"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no working peer link"
      - alert: RelayRestarting
        expr: resets(relaymesh_uptime_seconds[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} restarted {{ $value }} times in 15 minutes"
      - alert: PeerLinkDown
        expr: relaymesh_peer_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} is down"
      - alert: PeerLinkFlapping
        expr: increase(relaymesh_peer_suspensions_total[15m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} is suspended repeatedly"
      - alert: RoutingTableDiverged
        expr: >-
          abs(relaymesh_announced_broadcasts - scalar(quantile(0.5, relaymesh_announced_broadcasts)))
          > 0.05 * scalar(quantile(0.5, relaymesh_announced_broadcasts)) + 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} differs from the fleet's median by {{ $value }} broadcasts"
      - alert: FaultEndsHigh
        expr: rate(relaymesh_ends_total{cause="fault"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps ending broadcasts whose route or publisher was lost"
      - alert: RouteNearHopLimit
        expr: relaymesh_longest_route_hops >= 14
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses a route of {{ $value }} hops; the limit is 16"
      - alert: CertificateExpiresSoon
        expr: relaymesh_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.setting }} of {{ $labels.instance }} expires within 14 days"
      - alert: ReloadFailed
        expr: relaymesh_last_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} failed to reload, and runs with its previous configuration"
      - alert: SourceFailed
        # The second condition finds a read that hangs.
        expr: relaymesh_source_failed == 1 or time() - relaymesh_source_success_timestamp_seconds > 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use its {{ $labels.setting }}, and keeps the last good content"
      - alert: AccessRecordsDropped
        expr: increase(relaymesh_dropped_access_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses records of its access log"
      - alert: RoutingTableFull
        expr: max_over_time(relaymesh_table_full[5m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses broadcasts because its routing table is full"
      - alert: RoutingTableNearlyFull
        # Earlier builds lack the first series.
        expr: >-
          (relaymesh_table_free_capacity or relaymesh_max_broadcasts - relaymesh_table_records + relaymesh_tombstones)
          < 0.2 * relaymesh_max_broadcasts
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses more than 80% of max-broadcasts"
      - alert: ClientsRefused
        expr: rate(relaymesh_client_refusals_total{reason!~"cordoned|unauthorized"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing clients: {{ $labels.reason }}"
      - alert: UnauthorizedClientsHigh
        expr: rate(relaymesh_client_refusals_total{reason="unauthorized"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses the credentials of more than one request a second"
      - alert: SubscriptionsRefused
        expr: rate(relaymesh_refused_subscriptions_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing or shedding subscriptions: {{ $labels.reason }}"
      - alert: ClientEgressStalled
        expr: >-
          rate(relaymesh_client_egress_bytes_total[5m]) == 0
          and rate(relaymesh_client_egress_bytes_total[5m] offset 10m) > 100000
          and relaymesh_client_sessions > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has clients, but has stopped sending them frames"
      - alert: LogRecordsDropped
        expr: increase(relaymesh_dropped_log_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops log records, because their reader is slow or gone"
