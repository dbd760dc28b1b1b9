id: ${POD_NAME}
role: worker
address: ${POD_NAME}.worker.${POD_NAMESPACE}.svc:7200
listen_address: 0.0.0.0:7200
lookup_address: ${POD_NAME}.worker.${POD_NAMESPACE}.svc:6379
health_address: 0.0.0.0:7900
slots: 16
data_loops: 2
coordinators:
  coordinator-0: coordinator-0.coordinator.${POD_NAMESPACE}.svc:7000
  coordinator-1: coordinator-1.coordinator.${POD_NAMESPACE}.svc:7000
  coordinator-2: coordinator-2.coordinator.${POD_NAMESPACE}.svc:7000
tls:
  ca: /etc/gangway-tls/ca.crt
  certificate: /etc/gangway-tls/tls.crt
  key: /etc/gangway-tls/tls.key
