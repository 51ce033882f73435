{{- /* An upgrade from 0.5.0 with --reuse-values has no such table. */}}
{{- if and .Values.stun .Values.stun.count }}
{{- $labels := include "chunkpay.labels" (dict "root" . "role" "stun") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-stun
  annotations: {{- toYaml .Values.stun.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.stun.service.type }}
  {{- if ne .Values.stun.service.type "ClusterIP" }}
  # A reply names the source of its request, so no node may translate that address.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: first, protocol: UDP, port: {{ index .Values.stun.service.ports 0 }}, targetPort: first}
    - {name: second, protocol: UDP, port: {{ index .Values.stun.service.ports 1 }}, targetPort: second}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-stun
spec:
  replicas: {{ .Values.stun.count }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "chunkpay.podSecurity" . | nindent 6 }}
      terminationGracePeriodSeconds: 40
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: stun
          {{- include "chunkpay.container" . | nindent 10 }}
          args: [stun, "--listen=:7400,:7401", "--metrics=:7402"]
          ports:
            - {name: first, protocol: UDP, containerPort: 7400}
            - {name: second, protocol: UDP, containerPort: 7401}
            - {name: metrics, containerPort: 7402}
          # SIGTERM closes the sockets, so it must wait until the load balancer has dropped the pod.
          lifecycle:
            preStop:
              sleep: {seconds: 30}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          resources: {{- toYaml .Values.stun.resources | nindent 12 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-stun
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
