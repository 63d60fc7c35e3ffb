# tidepool init deploy/kubernetes/credentials --host '*.etcd.tidepool.svc.cluster.local'
# kubectl apply --kustomize deploy/kubernetes
# Before you apply a new release, stop the metadata pods: see "Rolling restart" in docs/operations.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidepool
resources: [namespace.yaml, etcd.yaml, meta.yaml, node.yaml]
images:
  - {name: tidepool, newTag: 0.1.0}
  - {name: etcd, newTag: v3.5.28} # Add the newName of the etcd project's image, or of its mirror.
generatorOptions:
  disableNameSuffixHash: true # Jobs outside this kustomization refer to the names.
configMapGenerator:
  - {name: config, files: [client.toml, meta.toml, node.toml]}
secretGenerator:
  - name: etcd-credentials
    files: [credentials/etcd-ca.crt, credentials/etcd.crt, credentials/etcd.key]
  - name: meta-credentials
    files:
      - credentials/ca.crt
      - credentials/meta.crt
      - credentials/meta.key
      - credentials/etcd-ca.crt
      - credentials/etcd-client.crt
      - credentials/etcd-client.key
  - name: node-credentials
    files: [credentials/ca.crt, credentials/node.crt, credentials/node.key]
  - name: reader-credentials
    files: [credentials/ca.crt, credentials/reader.crt, credentials/reader.key]
