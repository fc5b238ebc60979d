{{- $role := list . "worker" }}
{{- $worker := .Values.worker }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-worker
spec:
  serviceName: {{ .Release.Name }}-worker
  replicas: {{ $worker.replicas }}
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Delete, whenScaled: Delete }
  selector:
    matchLabels: {{- include "plimsoll.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "plimsoll.labels" $role | nindent 8 }}
    spec:
      {{- include "plimsoll.pod" $role | nindent 6 }}
      terminationGracePeriodSeconds: {{ add $worker.drainTimeoutSeconds 30 }}
      containers:
        - {{- include "plimsoll.container" $role | nindent 10 }}
          command: [plimsoll-worker]
          args:
            {{- range until (int .Values.coordinator.replicas) }}
            - --coordinator={{ $.Release.Name }}-coordinator-{{ . }}.{{ $.Release.Name }}-coordinator:7433
            {{- end }}
            - --listen=0.0.0.0
            - --exchange-port=7434
            - --health-port=8434
            - --memory-cap={{ int $worker.memoryCapMiB }}MiB
            - --threads={{ int $worker.threads }}
            - --drain-timeout={{ int $worker.drainTimeoutSeconds }}
            - --spill-dir=/var/lib/plimsoll/spill
            - --cluster-secret-file=/etc/plimsoll/secrets/cluster-secret
            - --log-format=json
            {{- range $worker.arguments }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: exchange, containerPort: 7434 }
            - { name: http, containerPort: 8434 }
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 10
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            timeoutSeconds: 5
          resources:
            requests: { cpu: "{{ int $worker.threads }}" }
            limits: { memory: {{ int $worker.memoryCapMiB }}Mi }
          volumeMounts:
            - { name: secrets, mountPath: /etc/plimsoll/secrets, readOnly: true }
            - { name: state, mountPath: /var/lib/plimsoll }
      volumes:
        - name: secrets
          secret:
            secretName: {{ .Values.secretName }}
            items: [{ key: cluster-secret, path: cluster-secret }]
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $worker.volume.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ $worker.volume.size }} }
