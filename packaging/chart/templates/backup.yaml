{{- $prefix := include "wisp.name" . }}
{{- $backup := .Values.backup }}
{{- if $backup.location }}
{{- $isOnClaim := and $backup.claimName (hasPrefix "/backup/" (clean $backup.location)) }}
{{- if not (or $isOnClaim (hasPrefix "s3://" $backup.location)) }}
{{- fail (printf "invalid backup.location %q: expected s3://BUCKET/PREFIX, or a directory below /backup with a backup.claimName" $backup.location) }}
{{- end }}
{{- $endpoints := list }}
{{- range include "wisp.listNodes" (list . "core") | fromJsonArray }}
{{- $endpoints = append $endpoints (printf "https://%s-%s-0.%s:7443" $prefix . $prefix) }}
{{- end }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $prefix }}-backup
  labels: {{- include "wisp.labels" . | nindent 4 }}
spec:
  schedule: {{ quote $backup.schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      activeDeadlineSeconds: {{ $backup.deadlineSeconds | default 82800 | int64 }}
      template:
        metadata:
          labels: {{- include "wisp.labels" . | nindent 12 }}
        spec:
          {{- include "wisp.podFields" . | nindent 10 }}
          automountServiceAccountToken: false
          serviceAccountName: {{ quote $backup.serviceAccountName }}
          restartPolicy: Never
          nodeSelector: {{ toJson .Values.defaults.nodeSelector }}
          tolerations: {{ toJson .Values.defaults.tolerations }}
          containers:
            - name: backup
              {{- include "wisp.containerFields" . | nindent 14 }}
              args: [backup, create, {{ quote $backup.location }}, --token-file, /etc/wisp/token/token]
              env:
                - {name: WISP_REGISTRY, value: {{ join "," $endpoints | quote }}}
                - {name: WISP_CA_FILE, value: /etc/wisp/ca/ca.pem}
              {{- with $backup.environmentSecret }}
              envFrom: [{secretRef: {name: {{ quote . }}}}]
              {{- end }}
              resources: {{ toJson $backup.resources }}
              volumeMounts:
                - {name: token, mountPath: /etc/wisp/token, readOnly: true}
                - {name: ca, mountPath: /etc/wisp/ca, readOnly: true}
                - {name: temporary, mountPath: /tmp}
                {{- if $isOnClaim }}
                - {name: backup, mountPath: /backup}
                {{- end }}
          volumes:
            - {name: token, secret: {secretName: {{ required "backup.tokenSecret is not set" $backup.tokenSecret | quote }}, defaultMode: 288}} # 0440
            - {name: ca, configMap: {name: {{ $prefix }}-ca}}
            - {name: temporary, emptyDir: {}}
            {{- if $isOnClaim }}
            - {name: backup, persistentVolumeClaim: {claimName: {{ quote $backup.claimName }}}}
            {{- end }}
{{- end }}
