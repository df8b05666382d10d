{{- range $role := list "core" "edge" }}
{{- $nodeCount := include "wisp.listNodes" (list $ $role) | fromJsonArray | len }}
{{- if gt $nodeCount 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "wisp.name" $ }}-{{ $role }}
  labels: {{- include "wisp.labels" $ | nindent 4 }}
spec:
  # maxUnavailable would not count a StatefulSet whose pod does not exist.
  minAvailable: {{ sub $nodeCount 1 }}
  selector:
    matchLabels:
      {{- include "wisp.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
{{- end }}
{{- end }}
