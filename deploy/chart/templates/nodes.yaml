{{- $nodes := .Values.nodes }}
{{- if $nodes.count }}
{{- $labels := include "perch.labels" . }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ required "set nodes.region, as in the cluster file" $nodes.region }}
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ $nodes.count }}
  ordinals: {start: {{ $nodes.firstOrdinal }}}
  # Releases that rolled by themselves could restart a voter in every region at once.
  updateStrategy: {type: OnDelete}
  # No node is ready until a majority runs.
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ merge (fromJson $labels) $nodes.podLabels | toJson }}
      annotations: {{ toJson $nodes.podAnnotations }}
    spec:
      {{- if $nodes.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      priorityClassName: {{ quote $nodes.priorityClassName }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      nodeSelector: {{ toJson $nodes.nodeSelector }}
      tolerations: {{ toJson $nodes.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $labels }}}
      containers:
        - name: perch
          {{- include "perch.container" . | nindent 10 }}
          args:
            - serve
            - --config=/etc/perch/cluster.toml
            - --node=$(POD_NAME)
            - --data=/var/lib/perch/data
            - --memory={{ int $nodes.memoryMiB }}MiB
            - --control=/run/perch/control
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- range $nodes.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson $nodes.envFrom }}
          ports:
            {{- include "perch.ports" (list $nodes.ports "containerPort") | nindent 12 }}
          readinessProbe:
            httpGet: {path: "/readyz?drained=ok", port: {{ $nodes.ports.admin }}, scheme: HTTPS}
            periodSeconds: 2
          resources:
            # A limit on the processors would freeze the node, and every write would wait for it.
            requests: {cpu: {{ $nodes.cpu }}}
            limits: {memory: {{ div (mul $nodes.memoryMiB 9) 8 }}Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/perch, readOnly: true}
            - {name: data, mountPath: /var/lib/perch}
            - {name: control, mountPath: /run/perch}
            {{- range $nodes.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: config
          secret: {secretName: {{ $nodes.secret }}, defaultMode: 0440}
        - {name: control, emptyDir: {}}
        {{- range $nodes.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $nodes.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $nodes.storage }}}}
{{- end }}
