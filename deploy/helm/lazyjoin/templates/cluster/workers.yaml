{{- if eq .Values.mode "cluster" }}
{{- $name := printf "%s-worker" (include "lazyjoin.name" .) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "lazyjoin.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.workers.count }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      {{- include "lazyjoin.labels" . | nindent 6 }}
      app.kubernetes.io/component: worker
  template:
    metadata:
      labels: *labels
    spec:
      {{- $flags := printf "--advertise=$(POD).%s.%s.svc:7401" $name .Release.Namespace }}
      {{- include "lazyjoin.standingWorker" (dict "Values" .Values "Release" .Release "Chart" .Chart "flags" $flags) | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "lazyjoin.claim" .Values.workers.storage | nindent 8 }}
{{- end }}
