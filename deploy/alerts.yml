# Prometheus alert rules for one roundtrip cluster. docs/operations.md has the scrape configuration.
groups:
  - name: roundtrip
    rules:
      - alert: RoundtripNoCoordinator
        expr: absent(roundtrip_cluster_epoch)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no coordinator. The seeds' logs give the reason.
      - alert: RoundtripJobStalled
        expr: max by (name) (roundtrip_job_state{state="stalled"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.name }} is stalled. `roundtrip status` gives the reason.
      - alert: RoundtripJobFailed
        expr: max by (name) (roundtrip_job_state{state="failed"})
        labels: {severity: warning}
        annotations:
          summary: Job {{ $labels.name }} has failed. Resume or delete it.
      - alert: RoundtripUnreachableBlobs
        expr: max(roundtrip_cluster_unreachable_blobs) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blobs have no reachable copy. Restart the nodes that are down."
      - alert: RoundtripSingleCopyBlobs
        expr: max(roundtrip_cluster_single_copy_blobs) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blobs have one copy, and repair has not added another."
      - alert: RoundtripRepairStuck
        expr: max(roundtrip_cluster_under_replicated_blobs) > 0 unless on () roundtrip_job_state{state="running"}
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} blobs still await repair, although no job runs."
      - alert: RoundtripSeedOut
        expr: max by (node) (roundtrip_cluster_seed_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Seed {{ $labels.node }} is down or outside the metadata quorum.
      - alert: RoundtripDiskFault
        expr: max by (node, cause) (roundtrip_cluster_disk_fault)
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.node }} has failed or hangs: {{ $labels.cause }}"
      - alert: RoundtripCorruptCopies
        expr: increase(roundtrip_node_dropped_copies_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} has corrupted a stored copy.
