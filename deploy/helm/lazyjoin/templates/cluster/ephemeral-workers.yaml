{{- if and (eq .Values.mode "cluster") .Values.cluster.ephemeralWorkers.enabled }}
{{- $pool := .Values.cluster.ephemeralWorkers }}
{{- $workers := mergeOverwrite (deepCopy .Values.workers) (deepCopy $pool) }}
{{- $values := set (deepCopy .Values) "workers" $workers }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "lazyjoin.name" . }}-ephemeral
  labels: {{- include "lazyjoin.labels" . | nindent 4 }}
spec:
  {{- if not (kindIs "invalid" $pool.count) }}
  replicas: {{ $pool.count }}
  {{- end }}
  selector:
    matchLabels: &labels
      {{- include "lazyjoin.labels" . | nindent 6 }}
      app.kubernetes.io/component: ephemeral
  template:
    metadata:
      labels: *labels
    spec:
      {{- $flags := `--ephemeral --advertise="$POD_IP:7401"` }}
      {{- include "lazyjoin.standingWorker" (dict "Values" $values "Release" .Release "Chart" .Chart "flags" $flags "component" "ephemeral") | nindent 6 }}
        {{- include "lazyjoin.scratchVolume" $workers.storage | nindent 8 }}
{{- end }}
