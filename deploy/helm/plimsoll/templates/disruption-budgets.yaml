{{- range list "coordinator" "worker" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {{- include "plimsoll.labels" (list $ .) | nindent 6 }}
{{- end }}
