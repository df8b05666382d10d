apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "wisp.name" . }}-ca
  labels: {{- include "wisp.labels" . | nindent 4 }}
data:
  ca.pem: {{ toJson .Values.caCertificate }}
