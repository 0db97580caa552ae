# A pool of 8 to 32 machines, which may all be preemptible. Set the image and the bucket, then:
#
#   kubectl create secret generic train --from-literal=SAMESTEP_SECRET="$(openssl rand -hex 32)" \
#       --from-literal=AWS_ACCESS_KEY_ID=... --from-literal=AWS_SECRET_ACCESS_KEY=...
#   kubectl apply -f deploy/kubernetes-pool.yaml
#   kubectl exec job/train -- samestep status --dir s3://your-bucket/job
#
# Keep completions and parallelism equal. Pods beyond the pool's most are spares.
# It needs Kubernetes 1.29, and has not run on a Kubernetes cluster.

apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  # The pool does not use the indexes. With them, one pod's back-off does not delay the others.
  completionMode: Indexed
  completions: 32
  parallelism: 32
  backoffLimitPerIndex: 20
  podFailurePolicy:
    rules:
      - action: Ignore # An eviction or a preemption.
        onPodConditions:
          - type: DisruptionTarget
            status: "True"
      - action: Ignore # The pod has left with notice or was turned away, or the job is stopped.
        onExitCodes:
          operator: In
          values: [75, 81]
      - action: FailIndex # If it is the job that has failed, every pod exits so.
        onExitCodes:
          operator: In
          values: [1, 2, 3, 4]
  template:
    metadata:
      labels:
        app: train
    spec:
      restartPolicy: Never
      terminationGracePeriodSeconds: 120
      automountServiceAccountToken: false
      shareProcessNamespace: true # Then samestep is not process 1, which must collect all orphans.
      affinity: # Otherwise one node could take most coordinators along, or all copies of a piece.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: train
      containers:
        - name: train
          image: your-image-with-samestep-and-train.py # Pin it by its digest.
          command: [samestep, launch]
          args:
            - --pool=8-32
            - --workers=8
            - --host=$(POD_IP)
            - --notice=115 # Just under the grace period. On GKE's preemptible nodes, give 15.
            - --dir=/local
            - --checkpoint-dir=s3://your-bucket/job
            - train.py
          env:
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            - name: SAMESTEP_CACHE_DIR
              value: /local
          envFrom:
            - secretRef:
                name: train
          resources:
            requests:
              cpu: "8"
              memory: 16Gi
            limits:
              memory: 16Gi # samestep plans with the limit, or else with the whole node's memory.
          volumeMounts:
            - name: local
              mountPath: /local
      volumes:
        - name: local
          emptyDir: {}
---
# The drain of many nodes then evicts no pod that the pool needs to go on. It stops no preemption.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: train
spec:
  minAvailable: 8
  selector:
    matchLabels:
      app: train
---
# A flood of connections would delay the job. So only its own pods may reach it, and those that
# you label to run commands such as `samestep metrics`.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: train
spec:
  podSelector:
    matchLabels:
      app: train
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels:
              app: train
        - podSelector:
            matchLabels:
              steers: train
