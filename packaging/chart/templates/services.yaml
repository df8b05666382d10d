{{- /* All Services include unready pods. Nodes must find each other to form a quorum, and a node serves before it is ready. */}}
{{- $prefix := include "wisp.name" . }}
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $prefix }}
  labels: {{- include "wisp.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "wisp.registryLabels" . | nindent 4 }}
  ports:
    - {name: https, port: 7443, targetPort: https}
    - {name: raft, port: 7444, targetPort: raft}
{{- range $name, $_ := .Values.nodes }}
{{- $service := (include "wisp.nodeSettings" (list $ $name) | fromYaml).service }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $prefix }}-{{ $name }}
  labels: {{- include "wisp.nodeLabels" (list $ $name) | nindent 4 }}
  annotations: {{ include "wisp.stringMap" $service.annotations }}
spec:
  type: {{ $service.type }}
  {{- if ne $service.type "ClusterIP" }}
  # A node accepts datagrams only from the address of the client's TCP connection.
  externalTrafficPolicy: Local
  {{- end }}
  {{- if eq $service.type "LoadBalancer" }}
  loadBalancerSourceRanges: {{ toJson $service.loadBalancerSourceRanges }}
  {{- with $service.loadBalancerClass }}
  loadBalancerClass: {{ quote . }}
  {{- end }}
  {{- end }}
  publishNotReadyAddresses: true
  selector: {{- include "wisp.nodeLabels" (list $ $name) | nindent 4 }}
  ports:
    - {name: https, port: {{ $service.port }}, targetPort: https, protocol: TCP}
    {{- if $service.udp }}
    - {name: datagrams, port: {{ $service.port }}, targetPort: datagrams, protocol: UDP}
    {{- end }}
{{- end }}
