{{- $prefix := include "wisp.name" . }}
{{- $statefulSets := list }}
{{- $pods := list }}
{{- range $role := list "core" "edge" }}
{{- range include "wisp.listNodes" (list $ $role) | fromJsonArray }}
{{- $statefulSets = append $statefulSets (printf "%s-%s" $prefix .) }}
{{- $pods = append $pods (printf "%s-%s-0" $prefix .) }}
{{- end }}
{{- end }}
{{- /* An empty resourceNames would allow all names. */}}
{{- if $pods }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $prefix }}-restart
  labels: {{- include "wisp.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $prefix }}-restart
  labels: {{- include "wisp.labels" . | nindent 4 }}
rules:
  - {apiGroups: [apps], resources: [statefulsets], verbs: [get], resourceNames: {{ toJson $statefulSets }}}
  - {apiGroups: [""], resources: [pods], verbs: [get], resourceNames: {{ toJson $pods }}}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create], resourceNames: {{ toJson $pods }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $prefix }}-restart
  labels: {{- include "wisp.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $prefix }}-restart}
subjects:
  - {kind: ServiceAccount, name: {{ $prefix }}-restart, namespace: {{ quote .Release.Namespace }}}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $prefix }}-restart
  labels: {{- include "wisp.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: post-upgrade,post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    metadata:
      labels: {{- include "wisp.labels" . | nindent 8 }}
    spec:
      {{- include "wisp.podFields" . | nindent 6 }}
      serviceAccountName: {{ $prefix }}-restart
      restartPolicy: OnFailure
      nodeSelector: {{ toJson .Values.defaults.nodeSelector }}
      tolerations: {{ toJson .Values.defaults.tolerations }}
      containers:
        - name: restart
          {{- include "wisp.containerFields" . | nindent 10 }}
          args: {{ concat (list "registry" "restart-pods") $statefulSets | toJson }}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 256Mi}
{{- end }}
