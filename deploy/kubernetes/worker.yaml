apiVersion: v1
kind: Service
metadata:
  name: worker
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it by name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
  ports:
    - {name: shuffle, port: 7200}
---
# Any worker answers for any key.
apiVersion: v1
kind: Service
metadata:
  name: lookup
spec:
  selector: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
  ports:
    - {name: lookup, port: 6379}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: worker
spec:
  serviceName: worker
  replicas: 4
  selector:
    matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
  template:
    metadata:
      labels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
    spec:
      affinity:
        # Gangway treats each pod name as a host, so two pods of one role must not share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: gangway, app.kubernetes.io/component: worker}
      containers:
        - name: gangway
          args: [node, run, --config, /etc/gangway/worker.yaml]
          # No CPU limit: throttling pauses the event loops, and every row waits for the slowest node.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
