apiVersion: v1
kind: Namespace
metadata:
  name: tidepool
  labels:
    pod-security.kubernetes.io/enforce: privileged # Nodes use the host's PIDs, network and disks.
