{{- define "wisp.name" -}}
{{ required "name is not set: pass the kubernetes-values.yaml that \"wisp registry init --kubernetes NAME\" writes" .Values.name }}
{{- end }}

{{- define "wisp.labels" -}}
app.kubernetes.io/name: wisp
app.kubernetes.io/instance: {{ include "wisp.name" . | quote }}
{{- end }}

{{/* The selector labels of all nodes' pods. Those of Jobs lack the last one. */}}
{{- define "wisp.registryLabels" -}}
{{ include "wisp.labels" . }}
app.kubernetes.io/part-of: wisp-registry
{{- end }}

{{/* The sorted names of the nodes that have a role, as a JSON array. The argument is (list $ ROLE). */}}
{{- define "wisp.listNodes" -}}
{{- $names := list }}
{{- range $name, $node := (first .).Values.nodes }}
{{- if eq (toString $node.role) (last $) }}{{ $names = append $names $name }}{{ end }}
{{- end }}
{{- toJson $names }}
{{- end }}

{{/* Fields of every pod. They satisfy the Pod Security level "restricted". */}}
{{- define "wisp.podFields" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets:
  {{- range .Values.image.pullSecrets }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}

{{/* Fields of every container. */}}
{{- define "wisp.containerFields" -}}
{{- $repository := required "image.repository is not set: push dist/wisp-image-VERSION.tar to a registry that your cluster reads" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (default .Chart.AppVersion .Values.image.tag) | quote }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A map with every value as a string, as JSON. Kubernetes refuses the annotation "restart: 1". */}}
{{- define "wisp.stringMap" -}}
{{- $strings := dict }}
{{- range $key, $value := . }}{{ $_ := set $strings $key (ternary $value (toJson $value) (kindIs "string" $value)) }}{{ end }}
{{- toJson $strings }}
{{- end }}

{{/* The selector labels of one node's pod. The argument is (list $ NODE_NAME). */}}
{{- define "wisp.nodeLabels" -}}
{{ include "wisp.registryLabels" (first .) }}
wisp-node: {{ last . | quote }}
{{- end }}

{{/* A node's settings with their defaults, as YAML. The argument is (list $ NODE_NAME). */}}
{{- define "wisp.nodeSettings" -}}
{{- $values := (first .).Values }}
{{- $node := get $values.nodes (last .) }}
{{- if not (and $node.role $node.secretName) }}
{{- fail (printf "nodes.%s has no role or secretName: expected a node of kubernetes-values.yaml" (last .)) }}
{{- end }}
{{- $roleDefaults := ternary $values.edgeDefaults dict (eq $node.role "edge") }}
{{- mergeOverwrite (deepCopy $values.defaults) (deepCopy $roleDefaults) $node | toYaml }}
{{- end }}
