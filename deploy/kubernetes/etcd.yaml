apiVersion: v1
kind: Service
metadata: {name: etcd}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: etcd}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: etcd}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: etcd}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: etcd}
spec:
  serviceName: etcd
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: etcd}}
  template:
    metadata: {labels: {app: etcd}}
    spec:
      enableServiceLinks: false # etcd would read their ETCD_* variables as settings.
      securityContext:
        {runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: etcd}}}
      containers:
        - name: etcd
          image: etcd
          env:
            - {name: NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: DOMAIN, value: etcd.tidepool.svc.cluster.local}
          command:
            - etcd
            - --name=$(NAME)
            - --data-dir=/data/etcd
            - --listen-client-urls=https://0.0.0.0:2379
            - --advertise-client-urls=https://$(NAME).$(DOMAIN):2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --initial-advertise-peer-urls=https://$(NAME).$(DOMAIN):2380
            - "--initial-cluster=etcd-0=https://etcd-0.$(DOMAIN):2380,\
              etcd-1=https://etcd-1.$(DOMAIN):2380,etcd-2=https://etcd-2.$(DOMAIN):2380"
            - --pre-vote
            - --client-cert-auth
            - --trusted-ca-file=/credentials/etcd-ca.crt
            - --cert-file=/credentials/etcd.crt
            - --key-file=/credentials/etcd.key
            - --peer-client-cert-auth
            - --peer-trusted-ca-file=/credentials/etcd-ca.crt
            - --peer-cert-file=/credentials/etcd.crt
            - --peer-key-file=/credentials/etcd.key
          readinessProbe: {tcpSocket: {port: 2379}}
          resources: {requests: {cpu: "2", memory: 2Gi}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials}
      volumes:
        - {name: credentials, secret: {secretName: etcd-credentials, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 16Gi}}
