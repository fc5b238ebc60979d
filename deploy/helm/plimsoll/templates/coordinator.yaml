{{- $role := list . "coordinator" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: {{ .Values.coordinator.replicas }}
  # A coordinator is ready only once it has a worker.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "plimsoll.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "plimsoll.labels" $role | nindent 8 }}
    spec:
      {{- include "plimsoll.pod" $role | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.coordinator.shutdownTimeoutSeconds 30 }}
      containers:
        - {{- include "plimsoll.container" $role | nindent 10 }}
          command: [plimsoll, coordinator]
          args:
            - --listen=0.0.0.0
            - {{ print "--store=" (required "store is required" .Values.store) | quote }}
            {{- with .Values.data }}
            - {{ print "--data=" . | quote }}
            {{- end }}
            - --shutdown-timeout={{ int .Values.coordinator.shutdownTimeoutSeconds }}s
            - --cluster-secret-file=/etc/plimsoll/secrets/cluster-secret
            - --admin-password-file=/etc/plimsoll/secrets/admin-password
            - --tls-certificate=/etc/plimsoll/tls/tls.crt
            - --tls-key=/etc/plimsoll/tls/tls.key
            - --log-format=json
            {{- range .Values.coordinator.arguments }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: postgresql, containerPort: 5433 }
            - { name: control, containerPort: 7433 }
            - { name: https, containerPort: 8433 }
            - { name: flight, containerPort: 9433 }
          # The store may be unavailable at the start, and a restart would not help.
          startupProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            failureThreshold: 360
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 10
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            timeoutSeconds: 5
          resources: {{ toJson .Values.coordinator.resources }}
          volumeMounts:
            - { name: secrets, mountPath: /etc/plimsoll/secrets, readOnly: true }
            - { name: tls, mountPath: /etc/plimsoll/tls, readOnly: true }
            - { name: staging, mountPath: /tmp }
            - { name: coordinator-state, mountPath: /var/lib/plimsoll }
      volumes:
        - { name: staging, emptyDir: {} }
        - name: secrets
          secret: { secretName: {{ .Values.secretName }} }
        - name: tls
          secret: { secretName: {{ .Values.tlsSecretName }} }
  volumeClaimTemplates:
    - metadata:
        name: coordinator-state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinator.volume.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.coordinator.volume.size }} }
---
# Gives each coordinator a name, which workers must resolve before it can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "plimsoll.labels" $role | nindent 4 }}
  ports:
    - { name: control, port: 7433 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  # A cancel request and the web page must reach the coordinator that has the query.
  sessionAffinity: ClientIP
  selector: {{- include "plimsoll.labels" $role | nindent 4 }}
  ports:
    - { name: postgresql, port: 5433 }
    - { name: https, port: 8433 }
    - { name: flight, port: 9433 }
