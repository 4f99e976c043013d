# docs/deployment.md has the steps, and says how far these manifests were tested.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: relaymesh
resources:
  - relays.yaml
  - services.yaml
images:
  - name: relaymesh
    newName: registry.example.net/relaymesh
    newTag: "1"
configMapGenerator:
  # A change gives this one a new name, and so restarts the relays one at a time.
  - name: relaymesh-config
    files: [relay.toml]
  # This one keeps its name, so running relays follow it.
  - name: relaymesh-source
    files: [fleet.toml]
    options: {disableNameSuffixHash: true}
