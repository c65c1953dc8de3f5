{{- /* The parts that the pods of both modes share. Each takes the root context. */ -}}

{{- define "lazyjoin.name" -}}
{{- if not (has .Values.mode (list "cluster" "job")) }}{{ fail "`mode` must be `cluster` or `job`" }}{{ end -}}
{{- /* A StatefulSet's name may have 52 characters, and the longest suffix here has 12. */ -}}
{{- if gt (len .Release.Name) 40 }}{{ fail "the release's name may have at most 40 characters" }}{{ end -}}
{{ .Release.Name }}
{{- end }}

{{- define "lazyjoin.labels" -}}
app.kubernetes.io/name: lazyjoin
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "lazyjoin.serviceAccount" -}}
{{ .Values.serviceAccount.existing | default (include "lazyjoin.name" .) }}
{{- end }}

{{- define "lazyjoin.pod" -}}
serviceAccountName: {{ include "lazyjoin.serviceAccount" . }}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "lazyjoin.container" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- /* Where a pod with a worker runs, and how it learns its rack. */ -}}
{{- define "lazyjoin.workerPod" -}}
{{ include "lazyjoin.pod" . }}
terminationGracePeriodSeconds: {{ add .Values.workers.drainSeconds 30 }}
nodeSelector: {{ toJson .Values.workers.nodeSelector }}
tolerations: {{ toJson .Values.workers.tolerations }}
topologySpreadConstraints:
  {{- range uniq (compact (list .Values.racks.label "kubernetes.io/hostname")) }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels:
        {{- include "lazyjoin.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $.component | default "worker" }}
  {{- end }}
{{- if .Values.racks.readFromNode }}
initContainers:
  - name: rack
    {{- include "lazyjoin.container" . | nindent 4 }}
    command:
      - bash
      - -euo
      - pipefail
      - -c
      - |
        host=$KUBERNETES_SERVICE_HOST
        [[ $host != *:* ]] || host="[$host]"
        curl --fail --silent --show-error --retry 10 --retry-all-errors --cacert /api/ca.crt \
            --connect-to "kubernetes.default.svc:443:$host:$KUBERNETES_SERVICE_PORT" \
            --header @<(echo "Authorization: Bearer `cat /api/token`") \
            "https://kubernetes.default.svc/api/v1/nodes/$NODE" |
            jq --raw-output '.metadata.labels[env.LABEL] // ""' >/etc/lazyjoin/rack/name
    env:
      - {name: LABEL, value: {{ quote .Values.racks.label }}}
      - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
    volumeMounts:
      - {name: rack, mountPath: /etc/lazyjoin/rack}
      - {name: api, mountPath: /api, readOnly: true}
{{- end }}
{{- end }}

{{- define "lazyjoin.workerVolumes" -}}
{{- if .Values.racks.readFromNode -}}
- {name: rack, emptyDir: {}}
- name: api
  projected:
    sources:
      - serviceAccountToken: {path: token, expirationSeconds: 600}
      - configMap: {name: kube-root-ca.crt}
{{- else if has .Values.racks.label (list "topology.kubernetes.io/zone" "topology.kubernetes.io/region") -}}
- name: rack
  downwardAPI:
    items:
      - {path: name, fieldRef: {fieldPath: "metadata.labels['{{ .Values.racks.label }}']"}}
{{- else if .Values.racks.label -}}
{{ fail "a pod is told only its node's zone and region; for another `racks.label`, set `racks.readFromNode`" }}
{{- else -}}
- {name: rack, emptyDir: {}}
{{- end }}
{{- range .Values.workers.volumes }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "lazyjoin.workerMounts" -}}
- {name: data, mountPath: /var/lib/lazyjoin}
- {name: rack, mountPath: /etc/lazyjoin/rack, readOnly: true}
{{- range .Values.workers.volumeMounts }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "lazyjoin.workerEnv" -}}
- {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
- {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
- {name: CPUS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
{{- range .Values.workers.env }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- /* Shell that puts a worker's flags into "$@". A node without the label gives no --rack. */ -}}
{{- define "lazyjoin.workerFlags" -}}
rack=`cat /etc/lazyjoin/rack/name 2>/dev/null`
set -- --machine="$NODE" ${rack:+--rack="$rack"} --threads="$CPUS" \
    --memory={{ .Values.workers.memory }} --scratch={{ .Values.workers.storage.scratch }} --drain-time={{ .Values.workers.drainSeconds }}s
    {{- range .Values.workers.args }} '{{ toString . | replace "'" "'\\''" }}'{{ end }}
{{- end }}

{{- /* Takes a `storage` from the values. */ -}}
{{- define "lazyjoin.claim" -}}
accessModes: [ReadWriteOnce]
resources:
  requests: {storage: {{ .size }}}
{{- with .className }}
storageClassName: {{ . }}
{{- end }}
{{- end }}

{{- /* The same, for a worker whose data ends with its pod. */ -}}
{{- define "lazyjoin.scratchVolume" -}}
- name: data
  {{- if .className }}
  ephemeral:
    volumeClaimTemplate:
      spec: {{- include "lazyjoin.claim" . | nindent 8 }}
  {{- else }}
  emptyDir: {sizeLimit: {{ .size }}}
  {{- end }}
{{- end }}
