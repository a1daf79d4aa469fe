{{/* Not empty if the job chooses its own size. */}}
{{- define "tidewater.scalesItself" -}}
{{- $controller := .Values.config.controller | default dict -}}
{{- if or $controller.schedule $controller.autoscale .Values.config.schedule .Values.config.autoscale }}true{{ end -}}
{{- end }}

{{/* One role's config file. It takes the chart's root and the role. What only the other role reads is left out. */}}
{{- define "tidewater.config" -}}
{{- $values := .root.Values -}}
{{- $controllers := list -}}
{{- range until (int $values.controllers.replicas) -}}
{{- $controllers = append $controllers (printf "%s-controller-%d:7000" $.root.Release.Name .) -}}
{{- end -}}
{{- $worker := dict
      "dir" "/var/cache/tidewater"
      "disk-bytes" (printf "%dMiB" (div (mul $values.workers.diskGiB 1024 9) 10))
      "drain-timeout" (printf "%ds" (int $values.workers.drainSeconds)) -}}
{{- $shared := dict
      "kafka-config" "/etc/tidewater/kafka/client.properties"
      "secrets" "/etc/tidewater/secrets"
      "controllers" $controllers
      "listen" "0.0.0.0:7000"
      "http" "0.0.0.0:8000" -}}
{{- $config := deepCopy $values.config -}}
{{- range $section := list $config ($config.worker | default dict) ($config.controller | default dict) -}}
{{- range concat (keys $shared) (keys $worker) (list "use-all-workers") -}}
{{- if hasKey $section . -}}
{{- fail (printf "the chart sets '%s' itself, so take it out of config; values.yaml lists what you can change" .) -}}
{{- end -}}
{{- end -}}
{{- include "tidewater.requireTextParameters" $section -}}
{{- end -}}
{{- $config = merge $config $shared (dict "worker" $worker) -}}
{{- if not (include "tidewater.scalesItself" .root) -}}
{{- $config = merge $config (dict "controller" (dict "use-all-workers" true)) -}}
{{- end -}}
{{- if eq .role "worker" -}}
{{- $config = omit $config "controller" "schedule" "schedule-lead" "time-zone" "autoscale" "events-per-worker" "scaling-window" -}}
{{- $config = omit $config "leave-hot-ranges" "savepoint-every" "keep-savepoints" "partitions" "replicas" -}}
{{- toYaml (omit $config "feature-level" "consumer-group" "ask-on-growth") -}}
{{- else -}}
{{- toYaml (omit $config "worker") -}}
{{- end -}}
{{- end }}

{{/* Helm has turned NO into false and 1.10 into 1.1 before a template sees them, so what was written is lost. */}}
{{- define "tidewater.requireTextParameters" -}}
{{- if kindIs "map" .param -}}
{{- range $name, $value := .param -}}
{{- if not (kindIs "string" $value) -}}
{{- fail (printf "put the value of the parameter '%s' in quotes; without them Helm reads it as %v" $name $value) -}}
{{- end -}}
{{- end -}}
{{- end -}}
{{- end }}

{{- define "tidewater.podSecurity" -}}
# Otherwise a Service whose name starts with "tidewater" would set variables that look like options.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "tidewater.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "tidewater.nodePool" -}}
{{- with .nodeSelector }}
nodeSelector: {{ toJson . }}
{{- end }}
{{- with .tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{/* The start of a node's pod template. It takes the chart's root, a role, and that role's values. */}}
{{- define "tidewater.nodePod" -}}
{{- $name := .root.Release.Name -}}
metadata:
  labels: { app: {{ $name }}, role: {{ .role }} }
  annotations:
    # The config file is part of the template, so a changed setting rolls the pods, and the old ones keep theirs.
    tidewater/config: |
      {{- include "tidewater.config" . | nindent 6 }}
spec:
  serviceAccountName: {{ $name }}
  {{- include "tidewater.podSecurity" . | nindent 2 }}
  {{- include "tidewater.nodePool" .values | nindent 2 }}
  # Preferences, so that the pods of a zone that is lost can start in the others.
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - maxSkew: 1
      topologyKey: {{ . }}
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: { app: {{ $name }}, role: {{ $.role }} }
    {{- end }}
{{- end }}

{{/* The end of a node's container. More mounts may follow. */}}
{{- define "tidewater.nodeContainer" -}}
image: {{ .Values.image | quote }}
envFrom:
  - secretRef: { name: {{ .Release.Name }}-store, optional: true }
ports:
  - { name: peers, containerPort: 7000 }
  - { name: https, containerPort: 8000 }
startupProbe:
  httpGet: { path: /v1/health, port: https, scheme: HTTPS }
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 60
# It fails only if the engine's thread is stuck, and never because Kafka or the store is away.
livenessProbe:
  httpGet: { path: /v1/health, port: https, scheme: HTTPS }
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 3
readinessProbe:
  httpGet: { path: /v1/ready, port: https, scheme: HTTPS }
  periodSeconds: 5
  timeoutSeconds: 5
{{ include "tidewater.containerSecurity" . }}
volumeMounts:
  - { name: config, mountPath: /etc/tidewater/config, readOnly: true }
  - { name: secrets, mountPath: /etc/tidewater/secrets, readOnly: true }
  - { name: kafka, mountPath: /etc/tidewater/kafka, readOnly: true }
  - { name: tmp, mountPath: /tmp }
{{- end }}

{{- define "tidewater.nodeVolumes" -}}
volumes:
  - name: config
    downwardAPI:
      items:
        - { path: tidewater.yaml, fieldRef: { fieldPath: "metadata.annotations['tidewater/config']" } }
  - name: secrets
    projected:
      defaultMode: 288 # 0440
      sources:
        - secret: { name: {{ .Release.Name }}-tls }
        - secret: { name: {{ .Release.Name }}-tokens }
  - name: kafka
    secret: { secretName: {{ .Release.Name }}-kafka, defaultMode: 288 }
  - name: tmp
    emptyDir: {}
{{- end }}
