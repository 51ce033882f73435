{{- $labels := include "chunkpay.labels" (dict "root" . "role" "broker") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-broker
spec:
  clusterIP: None
  # Brokers become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: services, port: 7100}
    - {name: admin, port: 7101}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-broker
spec:
  serviceName: {{ .Release.Name }}-broker
  replicas: {{ .Values.broker.count }}
  # The first start needs every broker.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores the disruption budget, and would stop a second
  # broker while one is down. deploy/helm/roll-brokers.sh replaces the pods instead.
  updateStrategy: {type: OnDelete}
  # The cluster's DNS may serve a pod's previous address for 30 s.
  minReadySeconds: 45
  # Each pod's index is then the ID of its first broker.
  ordinals: {start: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "chunkpay.podSecurity" . | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      # A strict rule would strand pods on nodes without zones, and pods whose volumes are already uneven.
      # deploy/helm/set-zones.sh tells the brokers where they run, and `chunkpay status` then checks the result.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      initContainers:
        - name: join
          {{- include "chunkpay.container" . | nindent 10 }}
          {{- if .Values.broker.restore }}
          args: [join]
          stdin: true
          stdinOnce: true
          {{- else }}
          args: [join, "/bundles/broker-$(POD_INDEX)"]
          {{- end }}
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
            - {name: bundles, mountPath: /bundles, readOnly: true}
      containers:
        - name: broker
          {{- include "chunkpay.container" . | nindent 10 }}
          # The bundle decides the ID, because a pod that returns after a removal needs a new one.
          args: [broker]
          {{- if (.Values.staff).authorityConfigMap }}
          env:
            - {name: SSL_CERT_DIR, value: /staff-authority}
          {{- end }}
          ports:
            - {name: services, containerPort: 7100}
            - {name: admin, containerPort: 7101}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
          resources: {{- toYaml .Values.broker.resources | nindent 12 }}
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
            {{- if (.Values.staff).authorityConfigMap }}
            - {name: staff-authority, mountPath: /staff-authority, readOnly: true}
            {{- end }}
      volumes:
        {{- with (.Values.staff).authorityConfigMap }}
        - name: staff-authority
          configMap: {name: {{ . }}}
        {{- end }}
        - name: bundles
          secret: {secretName: {{ .Values.broker.secret }}, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: cluster}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.broker.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.broker.storage }}}
---
# A new pod counts as a reboot, which needs the other brokers.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-broker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
