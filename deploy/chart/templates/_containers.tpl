{{/* What both kinds of container have. */}}
{{- define "perch.container" -}}
image: {{ required "set image.repository to where you have pushed Perch's image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
securityContext:
  runAsNonRoot: true
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/*
An edge as a sidecar, on the pod's loopback. In a chart that depends on this one:

  initContainers:
    {{- include "perch.edge" .Subcharts.perch | nindent 4 }}
  volumes:
    {{- include "perch.edgeVolume" .Subcharts.perch | nindent 4 }}
*/}}
{{- define "perch.edge" -}}
- name: perch-edge
  restartPolicy: Always
  {{- include "perch.container" . | nindent 2 }}
  args:
    - edge
    - --nodes={{ join "," .Values.edge.nodes | required "set edge.nodes to the client addresses of some nodes" }}
    - --listen=127.0.0.1:{{ .Values.edge.port }}
    - --cache={{ int .Values.edge.cacheMiB }}MiB
    - --ca=/etc/perch/ca.crt
    - --log-format=json
  resources:
    requests:
      memory: {{ add .Values.edge.cacheMiB 384 }}Mi
  volumeMounts:
    - {name: perch-ca, mountPath: /etc/perch, readOnly: true}
{{- end }}

{{- define "perch.edgeVolume" -}}
- name: perch-ca
  secret: {secretName: {{ .Values.edge.secret }}}
{{- end }}
