# Run with: promtool test rules deploy/alerts_test.yml
# In each test the first series raises the alert, and the others must not.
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
    alert_rule_test:
      - alertname: RelayNotReady
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a is synchronizing or draining"}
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
