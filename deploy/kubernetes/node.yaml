apiVersion: apps/v1
kind: DaemonSet
metadata: {name: node}
spec:
  selector: {matchLabels: {app: node}}
  minReadySeconds: 10
  updateStrategy: {rollingUpdate: {maxUnavailable: 2%}}
  template:
    metadata: {labels: {app: node}}
    spec:
      hostNetwork: true # The node keeps its name and address across restarts.
      dnsPolicy: ClusterFirstWithHostNet
      hostPID: true # The node releases a pin once it sees that the holder has exited.
      tolerations:
        - {key: nvidia.com/gpu, operator: Exists}
      securityContext: {fsGroup: 7400}
      initContainers:
        - name: change-directory-owner
          image: tidepool
          command: [chown, "7400:7400", /run/tidepool, /data]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: socket, mountPath: /run/tidepool}
            - {name: data, mountPath: /data}
        - name: copy-dmi-uuid # Only root can read it, and it proves a reboot to the node.
          image: tidepool
          command: [sh, -c, "cat /sys/class/dmi/id/product_uuid > /dmi/product_uuid || true"]
          securityContext: {runAsUser: 0}
          volumeMounts:
            - {name: dmi, mountPath: /dmi}
      containers:
        - name: node
          image: tidepool
          env:
            - {name: HOST_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: CREDENTIALS_DIRECTORY, value: /dmi}
          args: [node, --config, /config/node.toml, --listen, "$(HOST_IP):7500"]
          readinessProbe: {tcpSocket: {port: 7500}}
          resources: {requests: {cpu: "4", memory: 34Gi}}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
            - {name: socket, mountPath: /run/tidepool}
            - {name: data, mountPath: /data}
            - {name: dmi, mountPath: /dmi}
      volumes:
        - {name: dmi, emptyDir: {}}
        - {name: config, configMap: {name: config}}
        - {name: credentials, secret: {secretName: node-credentials, defaultMode: 0440}}
        - {name: socket, hostPath: {path: /run/tidepool, type: DirectoryOrCreate}}
        - {name: data, hostPath: {path: /var/lib/tidepool/node, type: DirectoryOrCreate}}
