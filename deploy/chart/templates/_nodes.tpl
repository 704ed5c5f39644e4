{{- define "perch.labels" -}}
{{ dict "app.kubernetes.io/name" "perch" "app.kubernetes.io/instance" .Release.Name | toJson }}
{{- end }}

{{/* The names of the nodes, as JSON. */}}
{{- define "perch.pods" -}}
{{- $pods := list }}
{{- range $i := until (int .Values.nodes.count) }}
{{- $pods = append $pods (printf "%s-%d" $.Values.nodes.region (add $i $.Values.nodes.firstOrdinal)) }}
{{- end }}
{{- toJson $pods }}
{{- end }}

{{/* It takes the ports, and the name of the field for a number. */}}
{{- define "perch.ports" -}}
{{- $field := last . -}}
- {name: peer-udp, {{ $field }}: {{ (first .).peer }}, protocol: UDP}
{{- range $name, $port := first . }}
- {name: {{ $name }}, {{ $field }}: {{ $port }}}
{{- end }}
{{- end }}
