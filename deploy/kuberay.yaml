# A Ray cluster for Firstlight, on KubeRay. NOT RUN: see deploy/README.md.
#
# The image is Ray's, with `firstlight` on its path. Once the pods are up:
#
#   kubectl exec -c ray-head HEAD_POD -- firstlight cluster up --ray auto --tls --dir /var/lib/firstlight/cluster \
#       --etcd https://etcd:2379 --store s3://example-bucket/firstlight
#
# A pod ends when its raylet does, and takes its node along. Here, unlike on plain machines, workers must therefore
# outlast the head: that is what gcsFaultToleranceOptions and the long reconnect timeout are for.
apiVersion: ray.io/v1
kind: RayCluster
metadata:
  name: firstlight
spec:
  gcsFaultToleranceOptions:
    redisAddress: redis:6379
  headGroupSpec:
    rayStartParams:
      num-cpus: "0" # so that the head gets no node
    template:
      spec:
        containers:
          - name: ray-head
            image: example.com/ray-with-firstlight:latest
            resources:
              limits: { cpu: "2", memory: 8Gi }
            envFrom:
              - secretRef: { name: firstlight-s3 } # AWS_*, which `cluster up` carries to the nodes
            volumeMounts:
              - { name: firstlight, mountPath: /var/lib/firstlight }
        volumes:
          # It holds the token and the certificate authority, and so must outlive the pod.
          - name: firstlight
            persistentVolumeClaim: { claimName: firstlight-head }
  workerGroupSpecs:
    - groupName: nodes
      replicas: 16
      minReplicas: 1
      maxReplicas: 400
      rayStartParams:
        object-store-memory: "1000000000" # only the binary passes through it
      template:
        spec:
          terminationGracePeriodSeconds: 90
          containers:
            - name: ray-worker
              image: example.com/ray-with-firstlight:latest
              env:
                - { name: RAY_gcs_rpc_server_reconnect_timeout_s, value: "86400" }
              resources:
                limits: { cpu: "16", memory: 64Gi }
              volumeMounts:
                - { name: firstlight, mountPath: /var/lib/firstlight }
              lifecycle:
                preStop: # drains the node before the pod goes
                  exec:
                    command:
                      - sh
                      - -c
                      - pid=$(cat /var/lib/firstlight/cluster/run/*.node); kill $pid; while kill -0 $pid; do sleep 0.2; done
          volumes:
            - name: firstlight
              emptyDir: {}
