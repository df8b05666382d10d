{{- $prefix := include "wisp.name" . }}
{{- if .Values.monitoring.tokenSecret }}
{{- $labels := merge (include "wisp.labels" . | fromYaml) .Values.monitoring.labels }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote $prefix }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "wisp.registryLabels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      tlsConfig:
        serverName: {{ quote $prefix }}
        ca: {configMap: {name: {{ $prefix }}-ca, key: ca.pem}}
      authorization:
        credentials: {name: {{ quote .Values.monitoring.tokenSecret }}, key: token}
      relabelings:
        - {action: replace, targetLabel: job, replacement: wisp} # The rules select this job.
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote $prefix }}
  labels: {{ toJson $labels }}
spec: {{- .Files.Get "prometheus-rules.yml" | required "the chart lacks prometheus-rules.yml" | nindent 2 }}
{{- end }}
