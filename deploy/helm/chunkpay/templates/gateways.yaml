{{- $labels := include "chunkpay.labels" (dict "root" . "role" "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  annotations: {{- toYaml .Values.gateway.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.gateway.service.type }}
  {{- if ne .Values.gateway.service.type "ClusterIP" }}
  # This keeps the viewers' addresses.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: viewers, port: {{ .Values.gateway.service.port }}, targetPort: viewers}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.count }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "chunkpay.podSecurity" . | nindent 6 }}
      # After the preStop hook, a gateway drains for at most 20 s.
      terminationGracePeriodSeconds: 70
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      initContainers:
        - name: join
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [join, /bundles/gateway]
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
            - {name: bundles, mountPath: /bundles, readOnly: true}
      containers:
        - name: gateway
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [gateway, "--listen=:7200", "--admin-listen=:7201"]
          ports:
            - {name: viewers, containerPort: 7200}
            - {name: admin, containerPort: 7201}
          # SIGTERM closes the listener, so it must wait until the load balancer has dropped the pod.
          lifecycle:
            preStop:
              sleep: {seconds: 30}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          resources: {{- toYaml .Values.gateway.resources | nindent 12 }}
          volumeMounts:
            - {name: cluster, mountPath: /cluster}
      volumes:
        - name: cluster
          emptyDir: {medium: Memory}
        - name: bundles
          secret: {secretName: {{ .Values.gateway.secret }}, defaultMode: 288}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
