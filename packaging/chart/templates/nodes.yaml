{{- /* The pods of a StatefulSet share their Secrets and their affinity, so each node has its own. */}}
{{- $prefix := include "wisp.name" . }}
{{- range $name, $_ := .Values.nodes }}
{{- $node := include "wisp.nodeSettings" (list $ $name) | fromYaml }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $prefix }}-{{ $name }}
  labels: {{- include "wisp.nodeLabels" (list $ $name) | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ quote $prefix }}
  podManagementPolicy: Parallel
  # The Job of restart.yaml replaces the pods one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "wisp.nodeLabels" (list $ $name) | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "wisp.nodeLabels" (list $ $name) | nindent 8 }}
        app.kubernetes.io/component: {{ $node.role }}
      annotations: {{ include "wisp.stringMap" $node.podAnnotations }}
    spec:
      {{- include "wisp.podFields" $ | nindent 6 }}
      automountServiceAccountToken: false
      # After SIGTERM, a node may form a pair before it exits.
      terminationGracePeriodSeconds: 120
      priorityClassName: {{ quote $node.priorityClassName }}
      tolerations: {{ toJson $node.tolerations }}
      {{- if $node.zone }}{{ $_ := set $node.nodeSelector $.Values.zoneLabel $node.zone }}{{ end }}
      nodeSelector: {{ toJson $node.nodeSelector }}
      {{- if eq $node.role "core" }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: &coreSelector
                matchLabels:
                  {{- include "wisp.labels" $ | nindent 18 }}
                  app.kubernetes.io/component: core
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: {{ quote $.Values.zoneLabel }}, labelSelector: *coreSelector}
      {{- end }}
      containers:
        - name: wisp
          {{- include "wisp.containerFields" $ | nindent 10 }}
          args: [registry, serve, --config, /etc/wisp/node/config.toml, --data-dir, /var/lib/wisp/data]
          {{- $env := $node.env | default list }}
          {{- if not (contains "\"name\":\"TMPDIR\"" (toJson $env)) }}
          # Large temporary files in an emptyDir would get the pod evicted.
          {{- $env = append $env (dict "name" "TMPDIR" "value" "/var/lib/wisp") }}
          {{- end }}
          env: {{ toJson $env }}
          resources: {{ toJson $node.resources }}
          ports:
            - {name: https, containerPort: 7443}
            - {name: datagrams, containerPort: 7443, protocol: UDP}
          {{- if eq $node.role "core" }}
            - {name: raft, containerPort: 7444}
          # The pod counts for the disruption budget once every pack is replicated. That has no time limit, and the node serves meanwhile.
          startupProbe:
            exec: {command: [/usr/bin/wisp, registry, check, --config, /etc/wisp/node/config.toml]}
            periodSeconds: 10
            timeoutSeconds: 120
            failureThreshold: 100000000
          {{- end }}
          # There is no liveness probe: a node restarts itself after a disk error, and a restart without a quorum waits for all nodes.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: keys, mountPath: /etc/wisp/node, readOnly: true}
            - {name: data, mountPath: /var/lib/wisp}
            - {name: temporary, mountPath: /tmp}
            {{- range $node.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: keys, secret: {secretName: {{ quote $node.secretName }}, defaultMode: 288}} # 0440
        - {name: temporary, emptyDir: {}}
        {{- range $node.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $node.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote $node.storage.size }}}}
{{- end }}
