# Checked against the Kubernetes 1.37 schemas, and by running its command lines. Not tested on a real cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  name: lazyjoin
data:
  LAZYJOIN_COORDINATORS: lazyjoin-coordinator-0.lazyjoin-coordinator:7400,lazyjoin-coordinator-1.lazyjoin-coordinator:7400,lazyjoin-coordinator-2.lazyjoin-coordinator:7400
  LAZYJOIN_KEYS: /etc/lazyjoin/keys
  LAZYJOIN_LOG_FORMAT: json
