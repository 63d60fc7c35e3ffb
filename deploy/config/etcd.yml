# The first of three etcd members: etcd --config-file etcd.yml
name: control-0
data-dir: /var/lib/tidepool/etcd
listen-client-urls: https://0.0.0.0:2379
advertise-client-urls: https://control-0.example.com:2379
listen-peer-urls: https://0.0.0.0:2380
initial-advertise-peer-urls: https://control-0.example.com:2380
initial-cluster: "control-0=https://control-0.example.com:2380,\
  control-1=https://control-1.example.com:2380,\
  control-2=https://control-2.example.com:2380"
initial-cluster-state: new
enable-grpc-gateway: true # Tidepool uses the JSON gateway.
pre-vote: true
heartbeat-interval: 50
election-timeout: 500
quota-backend-bytes: 8589934592 # 8 GiB, the largest that etcd recommends.
logger: zap
client-transport-security: &tls
  trusted-ca-file: /etc/tidepool/credentials/etcd-ca.crt
  cert-file: /etc/tidepool/credentials/etcd.crt
  key-file: /etc/tidepool/credentials/etcd.key
  client-cert-auth: true
peer-transport-security: *tls
