# A StatefulSet only for its stable names: each node sends heartbeats to every metadata node.
apiVersion: v1
kind: Service
metadata: {name: meta}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: meta}
  ports:
    - {name: rpc, port: 7600}
    - {name: metrics, port: 7690}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: meta}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: meta}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: meta}
spec:
  serviceName: meta
  replicas: 2
  minReadySeconds: 10
  selector: {matchLabels: {app: meta}}
  template:
    metadata: {labels: {app: meta}}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: meta}}}
      containers:
        - name: meta
          image: tidepool
          args: [meta, --config, /config/meta.toml]
          # The kubelet has no client certificate, so it cannot request /readyz.
          readinessProbe: {tcpSocket: {port: 7600}}
          resources: {requests: {cpu: "2", memory: 4Gi}}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
      volumes:
        - {name: config, configMap: {name: config}}
        - {name: credentials, secret: {secretName: meta-credentials, defaultMode: 0440}}
