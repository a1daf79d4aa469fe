# Optional, and not in kustomization.yaml: has cert-manager keep the secret metering-tls fresh. Nodes take up a renewed
# certificate as they run. The issuer must be a private authority that fills in ca.crt.
# It saves renewing the certificate by hand. Off by default, since it needs cert-manager and an issuer. Turn it on by
# listing it in kustomization.yaml, where you have both. No gain was measured. See journal/decisions/tls.md.
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: metering
  namespace: tidewater
spec:
  secretName: metering-tls
  issuerRef: { kind: Issuer, name: tidewater }
  privateKey: { algorithm: ECDSA, size: 256, encoding: PKCS8, rotationPolicy: Always }
  usages: [digital signature, server auth, client auth]
  dnsNames:
    # Whoever can get a certificate with this name is one of the job's nodes.
    - metering.tidewater.internal
    - metering.tidewater.svc
    - localhost
