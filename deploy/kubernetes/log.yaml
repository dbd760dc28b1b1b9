apiVersion: v1
kind: Service
metadata:
  name: log
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it by name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: log}
  ports:
    - {name: kafka, port: 7100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: log
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: log}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: log
spec:
  serviceName: log
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: log}
  template:
    metadata:
      labels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: log}
    spec:
      affinity:
        # Gangway treats each pod name as a host, so two pods of one role must not share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: log}
      containers:
        - name: gangway
          args: [node, run, --config, /etc/gangway/log.yaml]
          # No CPU limit: throttling pauses the event loops, and every row waits for the slowest node.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/gangway}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
