{{- $nodes := .Values.nodes }}
{{- if $nodes.count }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "perch.labels" . }}
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{ include "perch.labels" . }}
  ports:
    {{- include "perch.ports" (list $nodes.ports "port") | nindent 4 }}
{{- end }}
{{- if $nodes.service.type }}
{{- range $pod := include "perch.pods" . | fromJsonArray }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $pod }}
  labels: {{ include "perch.labels" $ }}
  annotations: {{ merge (dict) (get $nodes.service.annotationsOf $pod | default dict) $nodes.service.annotations | toJson }}
spec:
  type: {{ $nodes.service.type }}
  {{- if eq $nodes.service.type "LoadBalancer" }}
  # This saves a hop, and shows the node its callers' own addresses.
  externalTrafficPolicy: Local
  loadBalancerSourceRanges: {{ toJson $nodes.service.sourceRanges }}
  {{- end }}
  publishNotReadyAddresses: true
  selector: {{ merge (dict "statefulset.kubernetes.io/pod-name" $pod) (include "perch.labels" $ | fromJson) | toJson }}
  ports:
    {{- include "perch.ports" (list $nodes.ports "port") | nindent 4 }}
{{- end }}
{{- end }}
