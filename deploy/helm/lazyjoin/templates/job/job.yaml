{{- /*
One indexed Job. Pod 0 runs the coordinator and the command, and every other pod runs a worker.
Kubernetes ends the workers as soon as pod 0 has succeeded or failed.
*/ -}}
{{- if eq .Values.mode "job" }}
{{- if not .Values.job.args }}{{ fail "`mode: job` needs `job.args`, such as [join, LEFT, RIGHT, --on=KEY, --into=TABLE]" }}{{ end }}
{{- $name := include "lazyjoin.name" . }}
{{- $driver := printf "%s-0.%s.%s.svc" $name $name .Release.Namespace }}
{{- $workers := .Values.workers }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  labels: {{- include "lazyjoin.labels" . | nindent 4 }}
data:
  # Every pod derives the cluster's TLS keys from this. An upgrade must not change it under them.
  secret: {{ lookup "v1" "Secret" .Release.Namespace $name | dig "data" "secret" (randAlphaNum 48 | b64enc) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "lazyjoin.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "lazyjoin.labels" . | nindent 4 }}
    batch.kubernetes.io/job-completion-index: "0"
  ports:
    - {name: lazyjoin, port: 7400}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  labels: {{- include "lazyjoin.labels" . | nindent 4 }}
spec:
  completionMode: Indexed
  completions: {{ add1 $workers.count }}
  parallelism: {{ add1 $workers.count }}
  successPolicy:
    rules:
      - succeededIndexes: "0"
  # A pod that is evicted or killed is replaced. If that is pod 0, the command runs again. Exit codes
  # 1 to 3 are lazyjoin's own verdict, on the command or on a worker's flags, and end the job.
  backoffLimit: {{ add $workers.count 6 }}
  podFailurePolicy:
    rules:
      - {action: Ignore, onPodConditions: [{type: DisruptionTarget}]}
      - {action: FailJob, onExitCodes: {containerName: lazyjoin, operator: In, values: [1, 2, 3]}}
  activeDeadlineSeconds: {{ int .Values.job.deadlineSeconds }}
  ttlSecondsAfterFinished: {{ int .Values.job.keepSeconds }}
  template:
    metadata:
      labels:
        {{- include "lazyjoin.labels" . | nindent 8 }}
        app.kubernetes.io/component: worker
    spec:
      restartPolicy: Never
      subdomain: {{ $name }}
      {{- include "lazyjoin.workerPod" . | nindent 6 }}
      containers:
        - name: lazyjoin
          {{- include "lazyjoin.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - |
              node="--secret-file=/etc/lazyjoin/secret/secret --work-dir=/var/lib/lazyjoin"
              if [ "$JOB_COMPLETION_INDEX" = 0 ]; then
                  exec lazyjoin hosted coordinator $node --host={{ $driver }} --bind="$POD_IP" --port=7400 \
                      --min-workers={{ .Values.job.minWorkers | default (div (add (mul $workers.count 3) 3) 4) }} --start-timeout={{ .Values.job.startTimeout }} -- lazyjoin "$@"
              fi
              {{- include "lazyjoin.workerFlags" . | nindent 14 }}
              # A worker that has handed over its work exits with 0, and would then not be replaced.
              trap 'kill $!; wait; exit 143' TERM
              lazyjoin hosted worker $node --host="$POD_IP" --coordinators={{ $driver }}:7400 "$@" &
              wait $!
            - sh
          # Kubernetes expands variables in arguments, and turns two dollar signs into one.
          args: {{ toJson (toStrings .Values.job.args) | replace "$" "$$" }}
          envFrom: {{ toJson $workers.envFrom }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- include "lazyjoin.workerEnv" . | nindent 12 }}
          resources: {{ toJson $workers.resources }}
          volumeMounts:
            - {name: secret, mountPath: /etc/lazyjoin/secret, readOnly: true}
            {{- include "lazyjoin.workerMounts" . | nindent 12 }}
      volumes:
        - {name: secret, secret: {secretName: {{ $name }}, defaultMode: 0440}}
        {{- include "lazyjoin.scratchVolume" $workers.storage | nindent 8 }}
        {{- include "lazyjoin.workerVolumes" . | nindent 8 }}
{{- end }}
