# promtool test rules alerts_test.yml
# Every series is healthy for 20 minutes and faulty for the next 35.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tidepool", role="meta", instance="meta-0"}', values: 1+0x55}
      - {series: 'up{job="tidepool", role="regional", instance="regional"}', values: 1+0x20 0+0x35}
      - {series: 'up{job="tidepool", role="host", instance="host-1"}', values: 0+0x55}
      - {series: tidepool_meta_catalog_available, values: 1+0x20 0+0x35}
      - {series: tidepool_meta_needs_recovery, values: 0+0x20 1+0x35}
      - {series: tidepool_meta_catalog_used_bytes, values: 10+0x20 70+0x35}
      - {series: tidepool_meta_catalog_quota_bytes, values: 100+0x56}
      - {series: tidepool_certificate_expiration_timestamp_seconds, values: 2593230+0x56}
      - {series: tidepool_meta_awaited_hosts, values: 0+0x20 1+0x35}
      - {series: 'tidepool_meta_members{state="available"}', values: 99+0x20 90+0x35}
      - {series: 'tidepool_meta_members{state="unavailable"}', values: 1+0x20 10+0x35}
      - {series: 'tidepool_read_latency_seconds_bucket{le="1"}', values: 0+100x20 2090+90x35}
      - {series: 'tidepool_read_latency_seconds_bucket{le="2"}', values: 0+100x56}
      - {series: 'tidepool_read_latency_seconds_bucket{le="+Inf"}', values: 0+100x56}
      - {series: tidepool_node_source_requests_total, values: 0+100x56}
      - {series: tidepool_node_source_retries_total, values: 0+1x20 40+20x35}
      - {series: tidepool_checksum_failures_total, values: 0+0x20 1+1x35}
      - {series: tidepool_flash_errors_total, values: 0+0x20 5+5x35}
      - {series: tidepool_flash_timeouts_total, values: 0+0x56}
      - {series: tidepool_flash_checksum_errors_total, values: 0+0x56}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TidepoolMetadataUnavailable"}', value: 1}
          - {labels: '{alertname="TidepoolCatalogNeedsRecovery"}', value: 1}
          - {labels: '{alertname="TidepoolCatalogNearQuota"}', value: 1}
          - {labels: '{alertname="TidepoolServerDown"}', value: 1}
          - {labels: '{alertname="TidepoolCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TidepoolManyNodesAbsent"}', value: 1}
          - {labels: '{alertname="TidepoolReadTailSlow"}', value: 1}
          - {labels: '{alertname="TidepoolSourceRetries"}', value: 1}
          - {labels: '{alertname="TidepoolChecksumFailures"}', value: 1}
          - {labels: '{alertname="TidepoolFlashFailing"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~".*AwaitsHosts"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="TidepoolCollectionAwaitsHosts"}', value: 1}
