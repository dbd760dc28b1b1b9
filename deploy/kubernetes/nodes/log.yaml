id: ${POD_NAME}
role: log
address: ${POD_NAME}.log.${POD_NAMESPACE}.svc:7100
listen_address: 0.0.0.0:7100
health_address: 0.0.0.0:7900
data_dir: /var/lib/gangway
coordinators:
  coordinator-0: coordinator-0.coordinator.${POD_NAMESPACE}.svc:7000
  coordinator-1: coordinator-1.coordinator.${POD_NAMESPACE}.svc:7000
  coordinator-2: coordinator-2.coordinator.${POD_NAMESPACE}.svc:7000
tls:
  ca: /etc/gangway-tls/ca.crt
  certificate: /etc/gangway-tls/tls.crt
  key: /etc/gangway-tls/tls.key
