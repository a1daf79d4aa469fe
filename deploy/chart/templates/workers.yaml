{{- $name := .Release.Name -}}
{{- $workers := .Values.workers -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}-worker
spec:
  # No replicas here, so that an upgrade does not undo the scaler or `kubectl scale`.
  strategy:
    rollingUpdate: { maxSurge: 25%, maxUnavailable: 0 }
  minReadySeconds: 10
  selector:
    matchLabels: { app: {{ $name }}, role: worker }
  template:
    {{- include "tidewater.nodePod" (dict "root" . "role" "worker" "values" $workers) | nindent 4 }}
      terminationGracePeriodSeconds: {{ add $workers.drainSeconds 20 }}
      containers:
        - name: worker
          args:
            - worker
            - --config=/etc/tidewater/config/tidewater.yaml
            - --id=$(POD_NAME)
            - --advertise=$(POD_IP)
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: TIDEWATER_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: TIDEWATER_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - { name: TIDEWATER_WORKER_OPTS, value: {{ $workers.javaOptions | quote }} }
          # No CPU limit, since throttling is latency.
          resources:
            requests: { cpu: {{ $workers.cpu | quote }}, memory: {{ $workers.memory }}, ephemeral-storage: {{ $workers.diskGiB }}Gi }
            limits: { memory: {{ $workers.memory }} }
          {{- include "tidewater.nodeContainer" . | nindent 10 }}
            - { name: cache, mountPath: /var/cache/tidewater }
      {{- include "tidewater.nodeVolumes" . | nindent 6 }}
        - name: cache
          emptyDir: { sizeLimit: {{ $workers.diskGiB }}Gi }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}-worker
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: {{ $name }}, role: worker }
