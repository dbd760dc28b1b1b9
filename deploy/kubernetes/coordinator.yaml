apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it by name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: coordinator}
  ports:
    - {name: https, port: 7000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: coordinator}
    spec:
      affinity:
        # Gangway treats each pod name as a host, so two pods of one role must not share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: coordinator}
      containers:
        - name: gangway
          args: [node, run, --config, /etc/gangway/coordinator.yaml]
          # No CPU limit: throttling pauses the event loops, and every row waits for the slowest node.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/gangway}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
