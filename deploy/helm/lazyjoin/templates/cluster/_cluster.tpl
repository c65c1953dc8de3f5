{{- define "lazyjoin.coordinators" -}}
{{- $service := printf "%s-coordinator" (include "lazyjoin.name" .) -}}
{{- range until (int .Values.cluster.coordinators.count) -}}
{{ if . }},{{ end }}{{ $service }}-{{ . }}.{{ $service }}.{{ $.Release.Namespace }}.svc:7400
{{- end -}}
{{- end }}

{{- define "lazyjoin.probes" -}}
startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 150}
livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5}
{{- end }}

{{- /* Takes the root context, with the `flags` that say who the worker is. It ends with the list of volumes. */ -}}
{{- define "lazyjoin.standingWorker" -}}
{{ include "lazyjoin.workerPod" . }}
containers:
  - name: worker
    {{- include "lazyjoin.container" . | nindent 4 }}
    command:
      - sh
      - -c
      - |
        {{- include "lazyjoin.workerFlags" . | nindent 8 }}
        case $POD_IP in *:*) POD_IP="[$POD_IP]" ;; esac
        exec lazyjoin worker --listen=0.0.0.0:7401 --http=0.0.0.0:7480 --data=/var/lib/lazyjoin \
            {{ .flags }} "$@"
    envFrom:
      - configMapRef: {name: {{ include "lazyjoin.name" . }}}
      {{- range .Values.workers.envFrom }}
      - {{ toJson . }}
      {{- end }}
    env:
      - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
      {{- include "lazyjoin.workerEnv" . | nindent 6 }}
    ports:
      - {name: lazyjoin, containerPort: 7401}
      - {name: http, containerPort: 7480}
    {{- include "lazyjoin.probes" . | nindent 4 }}
    resources: {{ toJson .Values.workers.resources }}
    volumeMounts:
      - {name: keys, mountPath: /etc/lazyjoin/keys, readOnly: true}
      {{- include "lazyjoin.workerMounts" . | nindent 6 }}
volumes:
  - {name: keys, secret: {secretName: {{ .Values.cluster.nodeKeys }}, defaultMode: 0440}}
  {{- include "lazyjoin.workerVolumes" . | nindent 2 }}
{{- end }}
