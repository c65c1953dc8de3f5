# Checked against the Kubernetes 1.37 schemas, and by running its command lines. Not tested on a real cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: lazyjoin-init
spec:
  template:
    spec:
      restartPolicy: OnFailure
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: init
          image: lazyjoin:0.1.0
          args: [init, --patience=10min]
          envFrom:
            - configMapRef: {name: lazyjoin}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: keys, mountPath: /etc/lazyjoin/keys, readOnly: true}
      volumes:
        - {name: keys, secret: {secretName: lazyjoin-client-keys, defaultMode: 0440}}
