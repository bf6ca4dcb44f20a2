# Sequencers, stores and gateways. Each pod is named as its node is, which needs Kubernetes 1.31. See README.md.
apiVersion: v1
kind: Service
metadata:
  name: branchyard
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: branchyard}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: sequencer
spec:
  serviceName: branchyard
  replicas: 5
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # To upgrade, delete one pod at a time, and wait until its node is up in `branchyard status`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: branchyard, role: sequencer}
  template:
    metadata:
      labels: {app: branchyard, role: sequencer}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: branchyard, role: sequencer}
      containers:
        - name: sequencer
          image: branchyard
          args:
            - serve
            - --config=/etc/branchyard/$(NODE).json
            - --data=/var/lib/branchyard/node
            - --bootstrap=$(BOOTSTRAP)
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: BOOTSTRAP
              valueFrom:
                configMapKeyRef: {name: branchyard, key: bootstrap}
          volumeMounts:
            - {name: nodes, mountPath: /etc/branchyard, readOnly: true}
            - {name: data, mountPath: /var/lib/branchyard}
      volumes:
        - name: nodes
          secret:
            secretName: branchyard-nodes
            defaultMode: 0400
            items:
              - {key: sequencer-1.json, path: sequencer-1.json}
              - {key: sequencer-2.json, path: sequencer-2.json}
              - {key: sequencer-3.json, path: sequencer-3.json}
              - {key: sequencer-4.json, path: sequencer-4.json}
              - {key: sequencer-5.json, path: sequencer-5.json}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  serviceName: branchyard
  replicas: 3
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # To upgrade, delete one pod at a time, and wait until its node is up in `branchyard status`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: branchyard, role: store}
  template:
    metadata:
      labels: {app: branchyard, role: store}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: branchyard, role: store}
      containers:
        - name: store
          image: branchyard
          args:
            - serve
            - --config=/etc/branchyard/$(NODE).json
            - --data=/var/lib/branchyard/node
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          volumeMounts:
            - {name: nodes, mountPath: /etc/branchyard, readOnly: true}
            - {name: data, mountPath: /var/lib/branchyard}
      volumes:
        - name: nodes
          secret:
            secretName: branchyard-nodes
            defaultMode: 0400
            items:
              - {key: store-1.json, path: store-1.json}
              - {key: store-2.json, path: store-2.json}
              - {key: store-3.json, path: store-3.json}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway
spec:
  serviceName: branchyard
  replicas: 2
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # To upgrade, delete one pod at a time, and wait until its node is up in `branchyard status`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: branchyard, role: gateway}
  template:
    metadata:
      labels: {app: branchyard, role: gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A gateway that is told to stop may have to wait for runs to end.
      terminationGracePeriodSeconds: 660
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: branchyard, role: gateway}
      containers:
        - name: gateway
          image: branchyard
          args:
            - serve
            - --config=/etc/branchyard/$(NODE).json
            - --data=/var/lib/branchyard/node
          env:
            - name: NODE
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          volumeMounts:
            - {name: nodes, mountPath: /etc/branchyard, readOnly: true}
            - {name: data, mountPath: /var/lib/branchyard}
      volumes:
        - name: nodes
          secret:
            secretName: branchyard-nodes
            defaultMode: 0400
            items:
              - {key: gateway-1.json, path: gateway-1.json}
              - {key: gateway-2.json, path: gateway-2.json}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
