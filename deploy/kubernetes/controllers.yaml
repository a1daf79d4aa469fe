# One leads and one stands by. They keep nothing on disk; this is a StatefulSet only for the sake of fixed names.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: metering-controller
spec:
  replicas: 2
  serviceName: metering
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: metering, role: controller }
  template:
    metadata:
      labels: { app: metering, role: controller }
    spec:
      serviceAccountName: metering
      # Otherwise a Service whose name starts with "tidewater" would set variables that look like options.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 10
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
            matchLabels: { app: metering, role: controller }
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: metering, role: controller }
      containers:
        - name: controller
          image: tidewater
          args:
            - controller
            - --config=/etc/tidewater/config/tidewater.yaml
            - --advertise=$(POD_NAME)
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: TIDEWATER_CONTROLLER_OPTS, value: -Xmx1g -XX:ActiveProcessorCount=2 }
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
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
---
# Each controller has a Service of its own, named as its pod is. That address outlives the pod, where a headless
# Service's would be stale in every worker's DNS cache for a while after each restart.
apiVersion: v1
kind: Service
metadata:
  name: metering-controller-0
spec:
  selector: { statefulset.kubernetes.io/pod-name: metering-controller-0 }
  publishNotReadyAddresses: true
  ports:
    - { name: peers, port: 7000, targetPort: peers }
---
apiVersion: v1
kind: Service
metadata:
  name: metering-controller-1
spec:
  selector: { statefulset.kubernetes.io/pod-name: metering-controller-1 }
  publishNotReadyAddresses: true
  ports:
    - { name: peers, port: 7000, targetPort: peers }
---
# The API and the console.
apiVersion: v1
kind: Service
metadata:
  name: metering
spec:
  selector: { app: metering, role: controller }
  ports:
    - { name: https, port: 8000, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: metering-controller
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: metering, role: controller }
