{{- if include "tidewater.scalesItself" . }}
{{- $name := .Release.Name -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-scaler
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels: { app: {{ $name }}-scaler }
  template:
    metadata:
      labels: { app: {{ $name }}-scaler }
    spec:
      serviceAccountName: {{ $name }}-scaler
      {{- include "tidewater.podSecurity" . | nindent 6 }}
      {{- include "tidewater.nodePool" .Values.controllers | nindent 6 }}
      containers:
        - name: scaler
          image: {{ .Values.image | quote }}
          args:
            - scale-pods
            - --deployment={{ $name }}-worker
            - --spares={{ .Values.workers.spares }}
            - --url=https://{{ $name }}.{{ .Release.Namespace }}.svc:8000
            - --secrets=/etc/tidewater/secrets
          resources:
            requests: { cpu: 100m, memory: 512Mi }
            limits: { memory: 512Mi }
          {{- include "tidewater.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - { name: secrets, mountPath: /etc/tidewater/secrets, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        # It only reads the job's status, so it gets neither the nodes' key nor an operator's token.
        - name: secrets
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: { name: {{ $name }}-tls, items: [{ key: ca.crt, path: ca.crt }] }
              - secret: { name: {{ $name }}-tokens, items: [{ key: read.token, path: read.token }] }
        - name: tmp
          emptyDir: {}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}-scaler
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}-scaler
rules:
  - { apiGroups: [apps], resources: [deployments], resourceNames: [{{ $name }}-worker], verbs: [get] }
  - { apiGroups: [apps], resources: [deployments/scale], resourceNames: [{{ $name }}-worker], verbs: [patch] }
  # For their deletion costs. A role cannot select pods by label, so this covers the whole namespace.
  - { apiGroups: [""], resources: [pods], verbs: [list, patch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}-scaler
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-scaler }
subjects:
  - { kind: ServiceAccount, name: {{ $name }}-scaler, namespace: {{ .Release.Namespace }} }
{{- end }}
