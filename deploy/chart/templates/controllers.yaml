{{- $name := .Release.Name -}}
# They keep nothing on disk; this is a StatefulSet only for the sake of fixed names.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-controller
spec:
  replicas: {{ .Values.controllers.replicas }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: {{ $name }}, role: controller }
  template:
    {{- include "tidewater.nodePod" (dict "root" . "role" "controller" "values" .Values.controllers) | nindent 4 }}
      terminationGracePeriodSeconds: 10
      containers:
        - name: controller
          args:
            - controller
            - --config=/etc/tidewater/config/tidewater.yaml
            - --advertise=$(POD_NAME)
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: TIDEWATER_CONTROLLER_OPTS, value: {{ .Values.controllers.javaOptions | quote }} }
          resources:
            requests: { cpu: {{ .Values.controllers.cpu | quote }}, memory: {{ .Values.controllers.memory }} }
            limits: { memory: {{ .Values.controllers.memory }} }
          {{- include "tidewater.nodeContainer" . | nindent 10 }}
      {{- include "tidewater.nodeVolumes" . | nindent 6 }}
{{- range until (int .Values.controllers.replicas) }}
---
# This address outlives the pod, where a headless Service's would be stale in the workers' DNS caches.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-controller-{{ . }}
spec:
  selector: { statefulset.kubernetes.io/pod-name: {{ $name }}-controller-{{ . }} }
  publishNotReadyAddresses: true
  ports:
    - { name: peers, port: 7000, targetPort: peers }
{{- end }}
---
# The API and the console.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  selector: { app: {{ $name }}, role: controller }
  ports:
    - { name: https, port: 8000, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}-controller
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: {{ $name }}, role: controller }
