{{- $nodes := .Values.nodes }}
{{- if $nodes.count }}
{{- $labels := dict "app.kubernetes.io/name" "perch" "app.kubernetes.io/instance" .Release.Name | toJson }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ required "set nodes.region, as in the cluster file" $nodes.region }}
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ $nodes.count }}
  ordinals: {start: 1}
  # No node is ready until a majority runs.
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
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
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: client, containerPort: {{ $nodes.ports.client }}}
            - {name: peer, containerPort: {{ $nodes.ports.peer }}}
            - {name: peer-udp, containerPort: {{ $nodes.ports.peer }}, protocol: UDP}
            - {name: admin, containerPort: {{ $nodes.ports.admin }}}
          readinessProbe:
            httpGet: {path: /readyz, port: {{ $nodes.ports.admin }}, scheme: HTTPS}
            periodSeconds: 2
          resources:
            # A limit on the processors would freeze the node, and every write would wait for it.
            requests: {cpu: {{ $nodes.cpu }}}
            limits: {memory: {{ div (mul $nodes.memoryMiB 9) 8 }}Mi}
          volumeMounts:
            - {name: config, mountPath: /etc/perch, readOnly: true}
            - {name: data, mountPath: /var/lib/perch}
      volumes:
        - name: config
          secret: {secretName: {{ $nodes.secret }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $nodes.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $nodes.storage }}}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Nodes must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: client, port: {{ $nodes.ports.client }}}
    - {name: admin, port: {{ $nodes.ports.admin }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ $labels }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
{{- end }}
