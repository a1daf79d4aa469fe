apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidewater
resources:
  - account.yaml
  - controllers.yaml
  - workers.yaml
  - network.yaml
# The generated name changes with the file, so a changed setting rolls the pods.
configMapGenerator:
  - name: metering-config
    files:
      - tidewater.yaml
images:
  - name: tidewater
    newName: registry.example.com/tidewater
    newTag: "0.2.0"
