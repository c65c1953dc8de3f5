# Checked against the Kubernetes 1.37 schemas, and by running its command lines. Not tested on a real cluster.
apiVersion: v1
kind: Service
metadata:
  name: lazyjoin-coordinator
spec:
  clusterIP: None
  # Nodes must reach each other in order to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {app: lazyjoin-coordinator}
  ports:
    - {name: lazyjoin, port: 7400}
    - {name: http, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lazyjoin-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lazyjoin-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lazyjoin-coordinator
spec:
  serviceName: lazyjoin-coordinator
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: lazyjoin-coordinator}
  template:
    metadata:
      labels: {app: lazyjoin-coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lazyjoin-coordinator}
      containers:
        - name: coordinator
          image: lazyjoin:0.1.0
          args:
            - coordinator
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).lazyjoin-coordinator:7400
            - --http=0.0.0.0:7480
            - --data=/var/lib/lazyjoin
          envFrom:
            - configMapRef: {name: lazyjoin}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: lazyjoin, containerPort: 7400}
            - {name: http, containerPort: 7480}
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 150}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lazyjoin}
            - {name: keys, mountPath: /etc/lazyjoin/keys, readOnly: true}
      volumes:
        - {name: keys, secret: {secretName: lazyjoin-node-keys, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
