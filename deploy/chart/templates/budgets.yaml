{{- /*
A budget sees only this release's pods, and a majority is counted over all regions. So no pod that may vote can be
evicted. Each budget has a number of pods to keep, since maxUnavailable would count from the whole StatefulSet.
*/}}
{{- $pods := include "perch.pods" . | fromJsonArray }}
{{- $evictable := uniq .Values.nodes.evictable }}
{{- range $evictable }}
{{- if not (has . $pods) }}{{ fail (printf "nodes.evictable has %s, which is none of %s" . (join ", " $pods)) }}{{ end }}
{{- end }}
{{- if $pods }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "perch.labels" . }}
spec:
  minAvailable: {{ sub (len $pods) (len $evictable) }}
  selector:
    matchLabels: {{ include "perch.labels" . }}
    {{- with $evictable }}
    matchExpressions: [{key: statefulset.kubernetes.io/pod-name, operator: NotIn, values: {{ toJson . }}}]
    {{- end }}
{{- end }}
{{- if $evictable }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-evictable
  labels: {{ include "perch.labels" . }}
spec:
  minAvailable: {{ sub (len $evictable) 1 }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ include "perch.labels" . }}
    matchExpressions: [{key: statefulset.kubernetes.io/pod-name, operator: In, values: {{ toJson $evictable }}}]
{{- end }}
