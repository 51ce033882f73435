{{- if (.Values.backup).bucket }}
{{- $labels := include "chunkpay.labels" (dict "root" . "role" "backup") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-backup
spec:
  clusterIP: None
  # `chunkpay status` asks a backup that is behind for the reason.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: metrics, port: 7301}
    # The backup serves brokers here if chunkpay.toml has events.address.
    - {name: events, port: 7302}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-backup
spec:
  serviceName: {{ .Release.Name }}-backup
  replicas: {{ if .Values.backup.stopped }}0{{ else }}1{{ end }}
  # An ordered update would wait for a pod that is behind, also if the update is its remedy.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "chunkpay.podSecurity" . | nindent 6 }}
      # A backup that stops takes up to 80 s for its last update, and 60 s for its last upload.
      terminationGracePeriodSeconds: 150
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "chunkpay.labels" (dict "root" . "role" "broker") | nindent 20 }}
      initContainers:
        - name: join
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [join, /bundles/backup]
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
            - {name: bundles, mountPath: /bundles, readOnly: true}
        {{- if .Values.backup.recoverySecret }}
        - name: download
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [bucket, download-archive, {{ print "--archive=" .Values.backup.bucket | quote }}, --recovery-key=/recovery/recovery.key]
          envFrom:
            - secretRef: {name: {{ .Values.backup.environmentSecret }}}
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
            - {name: recovery, mountPath: /recovery, readOnly: true}
        {{- end }}
      containers:
        - name: backup
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [backup, --follow, "--metrics=:7301", {{ print "--archive=" .Values.backup.bucket | quote }}]
          envFrom:
            - secretRef: {name: {{ .Values.backup.environmentSecret }}}
          ports:
            - {name: metrics, containerPort: 7301}
            - {name: events, containerPort: 7302}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
          resources: {{- toYaml .Values.backup.resources | nindent 12 }}
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
      volumes:
        - name: bundles
          secret: {secretName: {{ .Values.backup.secret }}, defaultMode: 288}
        {{- with .Values.backup.recoverySecret }}
        - name: recovery
          secret: {secretName: {{ . }}, defaultMode: 288}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: cluster}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.backup.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ required "set backup.storage, or upgrade with --reset-then-reuse-values" .Values.backup.storage }}}
{{- end }}
