# Alerting rules for a scrape job named wisp. Every core node reports the same gauges, so each rule takes their maximum.
groups:
  - name: wisp-registry
    rules:
      - alert: WispNodeDown
        expr: up{job="wisp"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The registry node at {{ $labels.instance }} does not answer. Run: wisp cluster status"}
      - alert: WispQuorumLost
        expr: absent(wisp_registry_packs)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No node reports the registry's state, so no other alert of Wisp can fire. Run: wisp cluster status"}
      - alert: WispPacksUnavailable
        expr: max(wisp_registry_packs_unavailable) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} packs have no reachable replica, so some images are unreadable. Start the missing nodes"}
      - alert: WispPacksUnderReplicated
        expr: max(wisp_registry_packs_under_replicated) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} packs have too few replicas. Run: wisp cluster status"}
      - alert: WispNodeFull
        expr: max by (node) (wisp_registry_node_full) == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} cannot store packs. Add space, or run: wisp gc"}
      - alert: WispWebhookFailing
        expr: max by (webhook) (wisp_webhook_pending_events) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Webhook {{ $labels.webhook }} has {{ $value }} undelivered events. Run: wisp webhook list"}
  - name: wisp-fleet
    rules:
      - alert: WispRolloutFailed
        expr: max by (tag) (wisp_tag_rollout_failed) == 1
        labels: {severity: critical}
        annotations: {summary: "The registry has paused the rollout. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRolloutRolledBack
        expr: max by (tag) (wisp_rollout_rolled_back) == 1
        labels: {severity: warning}
        annotations: {summary: "The registry has rolled a failing release back. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRolloutStageBlocked
        expr: max by (tag) (wisp_rollout_stage_blocked) == 1
        for: 24h
        labels: {severity: warning}
        annotations: {summary: "A stage waits for healthy robots. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRolloutPaused
        expr: max by (tag) (wisp_rollout_paused) > max by (tag) (wisp_tag_rollout_failed)
        for: 1h
        labels: {severity: info}
        annotations: {summary: "An operator has paused the rollout of {{ $labels.tag }}"}
      - alert: WispRobotsFailed
        expr: max by (tag) (wisp_tag_robots_failed) > 0
        labels: {severity: warning}
        annotations: {summary: "A version has failed on {{ $value }} robots. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRobotsRunWithdrawnVersion
        expr: max by (tag) (wisp_tag_robots_withdrawn) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} robots start a withdrawn version. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRobotsBehind
        expr: max by (tag) (wisp_tag_robots_behind) > 0
        for: 24h
        labels: {severity: info}
        annotations: {summary: "{{ $value }} robots lack their version. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispRobotsWaiting
        expr: max by (tag) (wisp_tag_robots_waiting) > 0
        for: 8d
        labels: {severity: info}
        annotations: {summary: "{{ $value }} robots have not been allowed to restart for over a week. Run: wisp rollout status {{ $labels.tag }}"}
      - alert: WispSiteStalled
        expr: max by (site) (wisp_site_stalled) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A robot cannot update. Run: wisp fleet status --site {{ $labels.site }}"}
      - alert: WispSiteOffline
        expr: min by (site) (wisp_site_offline) == 1 and max by (site) (wisp_site_robots) > 0
        for: 24h
        labels: {severity: info}
        annotations: {summary: "No robot of site {{ $labels.site }} is in contact"}
      - alert: WispSiteBudgetNearlyUsed
        expr: max by (site) (wisp_site_month_uplink_bytes / wisp_site_budget_bytes) > 0.8
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} has used {{ $value | humanizePercentage }} of its monthly uplink budget"}
