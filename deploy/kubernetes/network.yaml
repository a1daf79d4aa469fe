# TLS and tokens keep a stranger from being heard. This keeps one from using up connections. The kubelet's probes and
# `kubectl port-forward` are not subject to it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: metering
spec:
  podSelector:
    matchLabels: { app: metering }
  policyTypes: [Ingress, Egress]
  ingress:
    - from:
        - podSelector:
            matchLabels: { app: metering }
      ports:
        - port: 7000
    # Label the namespaces of Prometheus and of whatever reads keys or rescales.
    - from:
        - namespaceSelector:
            matchLabels: { tidewater-client: "true" }
      ports:
        - port: 8000
  egress:
    - to:
        - podSelector:
            matchLabels: { app: metering }
      ports:
        - port: 7000
    # DNS, Kafka, and the snapshot store with its token service. Change the ports if yours differ, and narrow them to your own addresses.
    - ports:
        - { port: 53, protocol: UDP }
        - { port: 53, protocol: TCP }
        - port: 9093
        - port: 443
    # Where EKS Pod Identity hands out a role's keys.
    - to:
        - ipBlock: { cidr: 169.254.170.23/32 }
      ports:
        - port: 80
