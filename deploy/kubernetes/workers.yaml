# Checked against the Kubernetes 1.37 schemas, and by running its command lines. Not tested on a real cluster.
apiVersion: v1
kind: Service
metadata:
  name: lazyjoin-worker
spec:
  clusterIP: None
  # Nodes must reach each other in order to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {app: lazyjoin-worker}
  ports:
    - {name: lazyjoin, port: 7401}
    - {name: http, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lazyjoin-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lazyjoin-worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lazyjoin-worker
spec:
  serviceName: lazyjoin-worker
  replicas: 4
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: lazyjoin-worker}
  template:
    metadata:
      labels: {app: lazyjoin-worker}
    spec:
      # Longer than --drain-time.
      terminationGracePeriodSeconds: 330
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lazyjoin-worker}
      containers:
        - name: worker
          image: lazyjoin:0.1.0
          args:
            - worker
            - --listen=0.0.0.0:7401
            - --advertise=$(POD).lazyjoin-worker:7401
            - --http=0.0.0.0:7480
            - --data=/var/lib/lazyjoin
            - --machine=$(NODE)
            - --memory=8GiB
            - --drain-time=5min
          envFrom:
            - configMapRef: {name: lazyjoin}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: lazyjoin, containerPort: 7401}
            - {name: http, containerPort: 7480}
          startupProbe: {httpGet: {path: /healthz, port: http}, periodSeconds: 2, failureThreshold: 150}
          livenessProbe: {httpGet: {path: /healthz, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: http}, timeoutSeconds: 5}
          # A worker stays within --memory plus 64 MiB. The rest is for the page cache.
          resources:
            requests: {cpu: "4", memory: 10Gi}
            limits: {memory: 10Gi}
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
          requests: {storage: 500Gi}
