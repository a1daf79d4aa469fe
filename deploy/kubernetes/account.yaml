# It has no rights in Kubernetes. It exists so that your cloud can tie a role for the snapshot store to it.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: metering
automountServiceAccountToken: false
