# Eight machines of eight workers, and a spare that takes over from an evicted pod. Set the image
# and the claim, then:
#
#   kubectl create secret generic train --from-literal=secret="$(openssl rand -hex 32)"
#   kubectl apply -f deploy/kubernetes.yaml
#
# To change the size, change completions, parallelism, --hosts and minAvailable together.

# Gives pod N the name train-N.train.
apiVersion: v1
kind: Service
metadata:
  name: train
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app: train
---
apiVersion: batch/v1
kind: Job
metadata:
  name: train
spec:
  completionMode: Indexed
  completions: 9
  parallelism: 9
  # Kubernetes waits twice as long after each failed pod, even one that a rule below ignores. With
  # these two it counts for each index, and not for the whole Job. They need Kubernetes 1.29.
  backoffLimitPerIndex: 20
  maxFailedIndexes: 0
  podReplacementPolicy: Failed # A pod's name is reused only after the old pod has gone.
  podFailurePolicy:
    rules:
      - action: Ignore # An eviction.
        onPodConditions:
          - type: DisruptionTarget
            status: "True"
      - action: Ignore # A deleted pod has handed its work over, or has stopped the job.
        onExitCodes:
          operator: In
          values: [75]
      - action: Ignore # The job has turned this pod away, and goes on without it.
        onExitCodes:
          operator: In
          values: [81]
      - action: FailJob # Another try would fail the same way.
        onExitCodes:
          operator: In
          values: [1, 2, 3, 4]
  template:
    metadata:
      labels:
        app: train
    spec:
      subdomain: train
      restartPolicy: Never
      terminationGracePeriodSeconds: 180 # Enough for one step and one checkpoint.
      automountServiceAccountToken: false
      affinity: # Otherwise one node could take two pods along, or most coordinators.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: train
      containers:
        - name: train
          image: your-image-with-samestep-and-train.py
          # A pod that is ended leaves the job with code 75, and is replaced. If no spare is left,
          # the job stops with that code on all pods. The others then start again in place, so that
          # Kubernetes sees only the ended ones fail. Every index needs a pod that succeeds, so the
          # finish leaves a mark for those that come too late.
          command:
            - bash
            - -c
            - |
              ending= job= mark=$CHECKPOINTS.finished-$JOB_UID
              trap '
                code=$?
                [[ ! -e $mark || $code != 69 ]] || exit 0
                [[ $code != 0 ]] || ! samestep status --dir "$CHECKPOINTS" --json |
                  grep -q "^{.state.:.finished" || mkdir -p "$mark"
                exit $code' EXIT
              [[ ! -e $mark ]] || exit 0
              trap 'ending=1; [[ -z $job ]] || kill $job' TERM
              while true; do
                samestep launch "$@" & job=$!
                [[ -z $ending ]] || kill $job
                while wait $job; code=$?; [[ -e /proc/$job ]]; do :; done
                [[ -z $ending ]] || { wait $job; exit; }
                [[ $code = 75 ]] || exit $code
              done
            - launch
          args:
            - --hosts=train-[0-8].train
            - --spares=1
            - --workers=8
            - --notice=175 # Just under the grace period. Preemptible nodes may grant less.
            - --dir=/local
            - --checkpoint-dir=$(CHECKPOINTS)
            - train.py
          env:
            - name: CHECKPOINTS
              value: /shared/checkpoints
            - name: JOB_UID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['batch.kubernetes.io/controller-uid']
            - name: SAMESTEP_SECRET
              valueFrom:
                secretKeyRef:
                  name: train
                  key: secret
          resources:
            requests:
              cpu: "8"
              memory: 16Gi
            limits:
              memory: 16Gi # samestep plans with the limit, or else with the whole node's memory.
          volumeMounts:
            - name: local
              mountPath: /local
            - name: shared
              mountPath: /shared
      volumes:
        - name: local
          emptyDir: {}
        - name: shared
          persistentVolumeClaim:
            claimName: your-read-write-many-claim
---
# The drain of a node then evicts one pod at a time, which the spare covers.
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
# A flood of connections would delay the job, so only its own pods may reach it.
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
