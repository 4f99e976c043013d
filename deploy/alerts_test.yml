# Run with: promtool test rules deploy/alerts_test.yml
# In each test the instance a raises one alert, and the other series must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="relaymesh",instance="a"}', values: 1 0x9}
      - {series: 'up{job="relaymesh",instance="b"}', values: 1 0 1x8}
    alert_rule_test:
      - alertname: RelayDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, job: relaymesh}
            exp_annotations: {summary: "a does not answer scrapes"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_ready{instance="a"}', values: 0x9}
      - {series: 'relaymesh_ready{instance="b"}', values: 0 1x9}
      - {series: 'relaymesh_ready{instance="c"}', values: 0x9}
      - {series: 'relaymesh_state{instance="c",state="cordoned"}', values: 1x9}
    alert_rule_test:
      - alertname: RelayNotReady
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a is not ready; its /readyz names the reason"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_peers{instance="a",state="up"}', values: 0x9}
      - {series: 'relaymesh_peers{instance="b",state="up"}', values: 1x9}
      - {series: 'relaymesh_peers{instance="b",state="suspended"}', values: 0x9}
    alert_rule_test:
      - alertname: RelayIsolated
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical, state: up}
            exp_annotations: {summary: "a has no working peer link"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_uptime_seconds{instance="a"}', values: 90 5 65 5 65 5}
      - {series: 'relaymesh_uptime_seconds{instance="b"}', values: 90 5+60x4}
    alert_rule_test:
      - alertname: RelayRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a restarted 3 times in 15 minutes"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_peer_up{instance="a",peer="b"}', values: 0x9}
      - {series: 'relaymesh_peer_up{instance="a",peer="c"}', values: 1x4 0x4}
    alert_rule_test:
      - alertname: PeerLinkDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, peer: b}
            exp_annotations: {summary: "The link from a to b is down"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_peer_suspensions_total{instance="a",peer="b"}', values: 0+1x15}
      - {series: 'relaymesh_peer_suspensions_total{instance="a",peer="c"}', values: 0 2x14}
    alert_rule_test:
      - alertname: PeerLinkFlapping
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, peer: b}
            exp_annotations: {summary: "The link from a to b is suspended repeatedly"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_announced_broadcasts{instance="a"}', values: 900x9}
      - {series: 'relaymesh_announced_broadcasts{instance="b"}', values: 1000x9}
      - {series: 'relaymesh_announced_broadcasts{instance="c"}', values: 1050x9}
    alert_rule_test:
      - alertname: RoutingTableDiverged
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a differs from the fleet's median by 100 broadcasts"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_ends_total{instance="a",cause="fault"}', values: 0+120x9}
      - {series: 'relaymesh_ends_total{instance="b",cause="fault"}', values: 0 5000x8}
      - {series: 'relaymesh_ends_total{instance="b",cause="clean"}', values: 0+1200x9}
    alert_rule_test:
      - alertname: FaultEndsHigh
        eval_time: 8m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, cause: fault}
            exp_annotations: {summary: "a keeps ending broadcasts whose route or publisher was lost"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_longest_route_hops{instance="a"}', values: 14x12}
      - {series: 'relaymesh_longest_route_hops{instance="b"}', values: 13x12}
    alert_rule_test:
      - alertname: RouteNearHopLimit
        eval_time: 11m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a uses a route of 14 hops; the limit is 16"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_certificate_expiry_timestamp_seconds{instance="a",setting="tls-cert"}', values: 1000000x9}
      - {series: 'relaymesh_certificate_expiry_timestamp_seconds{instance="b",setting="tls-cert"}', values: 1300000x9}
    alert_rule_test:
      - alertname: CertificateExpiresSoon
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, setting: tls-cert}
            exp_annotations: {summary: "tls-cert of a expires within 14 days"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_last_reload_failed{instance="a"}', values: 1x9}
      - {series: 'relaymesh_last_reload_failed{instance="b"}', values: 1 1 0x7}
    alert_rule_test:
      - alertname: ReloadFailed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a failed to reload, and runs with its previous configuration"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_table_full{instance="a"}', values: 0 1 0x7}
      - {series: 'relaymesh_table_full{instance="b"}', values: 0x9}
    alert_rule_test:
      - alertname: RoutingTableFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a refuses broadcasts because its routing table is full"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_table_free_capacity{instance="a"}', values: 19x9}
      - {series: 'relaymesh_max_broadcasts{instance="a"}', values: 100x9}
      - {series: 'relaymesh_table_records{instance="b"}', values: 158x9}
      - {series: 'relaymesh_tombstones{instance="b"}', values: 0x9}
      - {series: 'relaymesh_table_free_capacity{instance="b"}', values: 21x9}
      - {series: 'relaymesh_table_records{instance="old"}', values: 81x9}
      - {series: 'relaymesh_tombstones{instance="old"}', values: 0x9}
      - {series: 'relaymesh_max_broadcasts{instance="old"}', values: 100x9}
      - {series: 'relaymesh_max_broadcasts{instance="b"}', values: 100x9}
    alert_rule_test:
      - alertname: RoutingTableNearlyFull
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a uses more than 80% of max-broadcasts"}
          - exp_labels: {instance: old, severity: warning}
            exp_annotations: {summary: "old uses more than 80% of max-broadcasts"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_client_refusals_total{instance="a",reason="max-client-sessions"}', values: 0+1x15}
      - {series: 'relaymesh_client_refusals_total{instance="a",reason="cordoned"}', values: 0+100x15}
      - {series: 'relaymesh_client_refusals_total{instance="b",reason="handshake-limit"}', values: 0 5000x14}
    alert_rule_test:
      - alertname: ClientsRefused
        eval_time: 12m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, reason: max-client-sessions}
            exp_annotations: {summary: "a keeps refusing clients: max-client-sessions"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_client_refusals_total{instance="a",reason="unauthorized"}', values: 0+600x15}
      - {series: 'relaymesh_client_refusals_total{instance="b",reason="unauthorized"}', values: 0+6x15}
    alert_rule_test:
      - alertname: UnauthorizedClientsHigh
        eval_time: 13m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, reason: unauthorized}
            exp_annotations: {summary: "a refuses the credentials of more than one request a second"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_refused_subscriptions_total{instance="a",reason="cpu"}', values: 0+5x9}
      - {series: 'relaymesh_refused_subscriptions_total{instance="b",reason="cpu"}', values: 0 50x8}
    alert_rule_test:
      - alertname: SubscriptionsRefused
        eval_time: 6m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, reason: cpu}
            exp_annotations: {summary: "a keeps refusing or shedding subscriptions: cpu"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_client_egress_bytes_total{instance="a"}', values: 0+60000000x9 540000000x10}
      - {series: 'relaymesh_client_sessions{instance="a"}', values: 50x20}
      - {series: 'relaymesh_client_egress_bytes_total{instance="b"}', values: 0+60000000x20}
      - {series: 'relaymesh_client_sessions{instance="b"}', values: 50x20}
      - {series: 'relaymesh_client_egress_bytes_total{instance="c"}', values: 0+60000000x9 540000000x10}
      - {series: 'relaymesh_client_sessions{instance="c"}', values: 50x9 0x10}
    alert_rule_test:
      - alertname: ClientEgressStalled
        eval_time: 16m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a has clients, but has stopped sending them frames"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_dropped_log_records_total{instance="a"}', values: 0 3x8}
      - {series: 'relaymesh_dropped_log_records_total{instance="b"}', values: 3x9}
    alert_rule_test:
      - alertname: LogRecordsDropped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a drops log records, because their reader is slow or gone"}
  - interval: 1m
    input_series:
      - {series: 'relaymesh_state{instance="a",state="cordoned"}', values: 1x70}
      - {series: 'relaymesh_state{instance="b",state="cordoned"}', values: 1x20 stale}
      - {series: 'relaymesh_state{instance="c",state="ready"}', values: 1x70}
    alert_rule_test:
      - alertname: RelayLeftCordoned
        eval_time: 65m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning, state: cordoned}
            exp_annotations: {summary: "a has been cordoned for an hour"}
  - name: a failed source and a lossy access log
    interval: 1m
    input_series:
      - {series: 'relaymesh_source_failed{instance="a",setting="source"}', values: "0 0 1 1 1"}
      - {series: 'relaymesh_source_failed{instance="b",setting="source"}', values: "0 0 0 1 0"}
      - {series: 'relaymesh_dropped_access_records_total{instance="a"}', values: "0 0 0 5 5"}
    alert_rule_test:
      - eval_time: 4m
        alertname: SourceFailed
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, setting: source}
            exp_annotations: {summary: "a cannot use its source, and keeps the last good content"}
      - eval_time: 4m
        alertname: AccessRecordsDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a loses records of its access log"}
