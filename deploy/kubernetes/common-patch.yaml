# The settings that the three StatefulSets share.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: any
spec:
  # No coordinator is ready before the others have started.
  podManagementPolicy: Parallel
  # Releases cannot be mixed, and a node should be drained before it restarts.
  updateStrategy: {type: OnDelete}
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: gangway
          image: gangway
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # For commands that run through `kubectl exec`.
            - {name: GANGWAY_TLS_CA, value: /etc/gangway-tls/ca.crt}
            - {name: GANGWAY_TLS_CERT, value: /etc/gangway-tls/tls.crt}
            - {name: GANGWAY_TLS_KEY, value: /etc/gangway-tls/tls.key}
          ports:
            - {name: health, containerPort: 7900}
          startupProbe:
            httpGet: {path: /live, port: health}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /live, port: health}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: health}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: nodes, mountPath: /etc/gangway, readOnly: true}
            - {name: tls, mountPath: /etc/gangway-tls, readOnly: true}
            # Netty, zstd and snappy extract their native libraries here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: nodes
          configMap: {name: gangway-nodes}
        - name: tls
          secret: {secretName: gangway-node-tls, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
