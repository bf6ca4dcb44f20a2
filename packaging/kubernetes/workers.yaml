# Workers, which join with a token. See README.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: worker
spec:
  replicas: 3
  selector:
    matchLabels: {app: branchyard-worker}
  template:
    metadata:
      labels: {app: branchyard-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A worker that is told to stop lets its runs finish.
      terminationGracePeriodSeconds: 660
      containers:
        - name: worker
          image: branchyard
          args:
            - serve
            - --join=gateway-1.branchyard:7431,gateway-2.branchyard:7431
            - --port=7440
            - --data=/var/lib/branchyard/node
          env:
            - name: BRANCHYARD_JOIN_TOKEN
              valueFrom:
                secretKeyRef: {name: branchyard-join, key: token}
          # It makes namespaces, FUSE mounts and cgroups.
          securityContext: {privileged: true}
          resources:
            limits: {cpu: "4", memory: 16Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/branchyard}
      volumes:
        - {name: data, emptyDir: {}}
