apiVersion: apps/v1
kind: Deployment
metadata:
  name: metering-worker
spec:
  # No replicas here, so that applying this again does not undo `kubectl scale` or an autoscaler.
  strategy:
    # A new worker is warm before an old one is told to stop, so a rollout never leaves the job short.
    rollingUpdate: { maxSurge: 25%, maxUnavailable: 0 }
  minReadySeconds: 10
  selector:
    matchLabels: { app: metering, role: worker }
  template:
    metadata:
      labels: { app: metering, role: worker }
    spec:
      serviceAccountName: metering
      # Otherwise a Service whose name starts with "tidewater" would set variables that look like options.
      enableServiceLinks: false
      # SIGTERM hands a worker's ranges over, which may take all of its drain-timeout.
      terminationGracePeriodSeconds: 200
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: metering, role: worker }
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: metering, role: worker }
      containers:
        - name: worker
          image: tidewater
          args:
            - worker
            - --config=/etc/tidewater/config/tidewater.yaml
            - --id=$(POD_NAME)
            - --advertise=$(POD_IP)
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: TIDEWATER_MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: TIDEWATER_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            # With no CPU limit, the JVM would size its pools for the whole machine.
            - { name: TIDEWATER_WORKER_OPTS, value: -XX:ErgoHeapSizeLimit=31g -XX:ActiveProcessorCount=2 }
          # No CPU limit, since throttling is latency. What memory the JVM leaves caches its runs.
          resources:
            requests: { cpu: "1", memory: 5Gi, ephemeral-storage: 40Gi }
            limits: { memory: 5Gi }
          envFrom:
            # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, where the service account has no role.
            - secretRef: { name: metering-store, optional: true }
          ports:
            - { name: peers, containerPort: 7000 }
            - { name: https, containerPort: 8000 }
          startupProbe:
            httpGet: { path: /v1/health, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 60
          # It fails only if the engine's thread is stuck, and never because Kafka or the store is away.
          livenessProbe:
            httpGet: { path: /v1/health, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 3
          readinessProbe:
            httpGet: { path: /v1/ready, port: https, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/tidewater/config, readOnly: true }
            - { name: secrets, mountPath: /etc/tidewater/secrets, readOnly: true }
            - { name: kafka, mountPath: /etc/tidewater/kafka, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            - { name: cache, mountPath: /var/cache/tidewater }
      volumes:
        - name: config
          configMap: { name: metering-config }
        - name: secrets
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: { name: metering-tls }
              - secret: { name: metering-tokens }
        - name: kafka
          secret: { secretName: metering-kafka, defaultMode: 288 }
        # Native libraries are unpacked here.
        - name: tmp
          emptyDir: {}
        # A worker's disk is only a cache, so it needs no volume that outlives it.
        - name: cache
          emptyDir: { sizeLimit: 40Gi }
---
# An evicted worker drains too. This keeps enough of the others to take its ranges.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: metering-worker
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: metering, role: worker }
