# Three coordinators, three log nodes and four workers, with mutual TLS. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: gangway
resources:
  - coordinator.yaml
  - log.yaml
  - worker.yaml
patches:
  - path: common-patch.yaml
    target: {kind: StatefulSet}
configMapGenerator:
  - name: gangway-nodes
    files: [nodes/coordinator.yaml, nodes/log.yaml, nodes/worker.yaml]
generatorOptions:
  disableNameSuffixHash: true
images:
  - name: gangway
    newName: registry.example/gangway
    newTag: 0.7.0
