# What a pod needs in order to read through its host's node: the socket, its group and credentials.
apiVersion: batch/v1
kind: Job
metadata: {name: warm-tokens, namespace: tidepool}
spec:
  template:
    spec:
      restartPolicy: Never
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      containers:
        - name: reader
          image: tidepool:0.1.0
          args: [warm, tokens@latest]
          env:
            - {name: TIDEPOOL_CONFIG, value: /config/client.toml}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: credentials, mountPath: /credentials}
            - {name: socket, mountPath: /run/tidepool}
      volumes:
        - {name: config, configMap: {name: config}}
        - {name: credentials, secret: {secretName: reader-credentials, defaultMode: 0440}}
        - {name: socket, hostPath: {path: /run/tidepool, type: Directory}}
