{{- if .Values.network.policy }}
{{- $name := .Release.Name -}}
{{- $bootstrap := .Values.config.bootstrap -}}
{{- $brokers := kindIs "string" $bootstrap | ternary (list $bootstrap) $bootstrap | join "," | splitList "," -}}
{{- $ports := list -}}
{{- range $brokers -}}
{{- $port := regexFind "[0-9]+$" (regexFind ":[0-9]+$" (trim .)) | required (printf "config.bootstrap: '%s' is not like HOST:PORT" .) -}}
{{- $ports = append $ports (int $port) -}}
{{- end -}}
{{- with regexFind "endpoint=https?://[^/&]+" .Values.config.store -}}
{{- $implied := hasPrefix "endpoint=https" . | ternary "443" "80" -}}
{{- $ports = append $ports (int (regexFind ":[0-9]+$" . | trimPrefix ":" | default $implied)) -}}
{{- end -}}
{{- range .Values.network.egressPorts -}}
{{- $ports = append $ports (int .) -}}
{{- end -}}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
spec:
  podSelector:
    matchLabels: { app: {{ $name }} }
  policyTypes: [Ingress, Egress]
  ingress:
    - from:
        - podSelector:
            matchLabels: { app: {{ $name }} }
      ports:
        - port: 7000
    # Label the namespaces of Prometheus and of whatever reads keys or rescales.
    - from:
        - namespaceSelector:
            matchLabels: { tidewater-client: "true" }
        - podSelector:
            matchLabels: { app: {{ $name }}-scaler }
      ports:
        - port: 8000
  egress:
    - to:
        - podSelector:
            matchLabels: { app: {{ $name }} }
      ports:
        - port: 7000
    - ports:
        - { port: 53, protocol: UDP }
        - { port: 53, protocol: TCP }
        {{- range uniq $ports }}
        - port: {{ . }}
        {{- end }}
    # Where EKS Pod Identity hands out a role's keys.
    - to:
        - ipBlock: { cidr: 169.254.170.23/32 }
      ports:
        - port: 80
{{- if include "tidewater.scalesItself" . }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}-scaler
spec:
  podSelector:
    matchLabels: { app: {{ $name }}-scaler }
  policyTypes: [Ingress, Egress]
  egress:
    - to:
        - podSelector:
            matchLabels: { app: {{ $name }}, role: controller }
      ports:
        - port: 8000
    - ports:
        - { port: 53, protocol: UDP }
        - { port: 53, protocol: TCP }
        {{- range .Values.network.apiServerPorts }}
        - port: {{ . }}
        {{- end }}
{{- end }}
{{- end }}
