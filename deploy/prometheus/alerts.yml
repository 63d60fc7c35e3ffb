groups:
  - name: tidepool
    rules:
      - alert: TidepoolMetadataUnavailable
        expr: absent(tidepool_meta_catalog_available == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            No metadata node can use the catalog. Pinned readers continue; opens and publishes fail.
      - alert: TidepoolCatalogNeedsRecovery
        expr: max(tidepool_meta_needs_recovery) == 1 unless max(tidepool_meta_source_mismatch) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            The catalog does not match the source tier. Run tidepool recover if tidepool status asks for it.
      - alert: TidepoolCatalogNearQuota
        expr: max(tidepool_meta_catalog_used_bytes / (tidepool_meta_catalog_quota_bytes > 0)) > 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            etcd uses {{ $value | humanizePercentage }} of its quota. New drafts are refused at 75%.
      - alert: TidepoolSourceMismatch
        expr: max(tidepool_meta_source_mismatch) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A source disk is empty, old or foreign. tidepool status names it.
      - alert: TidepoolCollectionAwaitsHosts
        expr: max(tidepool_meta_awaited_hosts) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: >-
            Garbage collection waits for the pins of {{ $value }} hosts. tidepool status lists them.
      - alert: TidepoolServerDown
        expr: up{job="tidepool", role!="host"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.role }} {{ $labels.instance }} is unreachable.
      - alert: TidepoolCertificateExpiring
        expr: min by (role) (tidepool_certificate_expiration_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: >-
            A {{ $labels.role }} certificate expires within 30 days. Renew it and restart the role.
      - alert: TidepoolManyNodesAbsent
        expr: |
          max(sum by (instance) (tidepool_meta_members{state="unavailable"})
            / sum by (instance) (tidepool_meta_members)) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the cache nodes send no heartbeat.
      - alert: TidepoolReadTailSlow
        expr: |
          histogram_quantile(0.999, sum by (le) (rate(tidepool_read_latency_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            The p99.9 read latency exceeds 1 s. tidepool top names the host or tier.
      - alert: TidepoolSourceRetries
        expr: |
          sum(rate(tidepool_node_source_retries_total[5m]))
            / sum(rate(tidepool_node_source_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            The source tier refuses or fails {{ $value | humanizePercentage }} of the requests.
      - alert: TidepoolChecksumFailures
        expr: sum by (instance) (increase(tidepool_checksum_failures_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} received corrupt bytes. Run tidepool verify.
      - alert: TidepoolFlashFailing
        expr: |
          sum by (instance) (increase(tidepool_flash_errors_total[10m])
            + increase(tidepool_flash_timeouts_total[10m])
            + increase(tidepool_flash_checksum_errors_total[10m])) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            The flash cache of {{ $labels.instance }} is full, slow or corrupt.
