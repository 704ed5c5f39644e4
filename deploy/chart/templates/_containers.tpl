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
An edge as a sidecar, on the pod's loopback, and at edge.sock in the volume perch-edge. In a chart that depends on this one:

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
    - --listen=unix:/run/perch-edge/edge.sock
    - --admin=:{{ .Values.edge.adminPort }}
    - --control=/run/perch-edge/control
    - --log-format=json
  ports:
    - {name: edge-admin, containerPort: {{ .Values.edge.adminPort }}}
  # The application's containers start once the edge can serve.
  startupProbe:
    httpGet: {path: /readyz, port: {{ .Values.edge.adminPort }}}
    periodSeconds: 1
    failureThreshold: 300
  resources:
    requests:
      memory: {{ add .Values.edge.cacheMiB 384 }}Mi
  volumeMounts:
    - {name: perch-ca, mountPath: /etc/perch, readOnly: true}
    - {name: perch-edge, mountPath: /run/perch-edge}
{{- end }}

{{- define "perch.edgeVolume" -}}
- name: perch-ca
  secret: {secretName: {{ .Values.edge.secret }}}
- {name: perch-edge, emptyDir: {}}
{{- end }}
