apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: relaymesh
spec:
  # A pod's name is its relay's name, for which the secret has a certificate.
  serviceName: relaymesh-peers
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: relaymesh}
  template:
    metadata:
      labels: {app.kubernetes.io/name: relaymesh}
    spec:
      automountServiceAccountToken: false
      # The variables for a service called relaymesh would have the prefix of the settings.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: relaymesh}
      containers:
        - name: relay
          image: relaymesh
          args:
            - relay
            - --config=/etc/relaymesh/config/relay.toml
            - --tls-cert=/etc/relaymesh/credentials/$(RELAYMESH_NAME).crt
            - --tls-key=/etc/relaymesh/credentials/$(RELAYMESH_NAME).key
          env:
            - name: RELAYMESH_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: quic, containerPort: 4443, protocol: UDP}
            - {name: websocket, containerPort: 4443, protocol: TCP}
            - {name: peer, containerPort: 4444, protocol: UDP}
            - {name: admin, containerPort: 4445, protocol: TCP}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 6
          lifecycle:
            # The load balancer stops sending new clients before the drain moves the others.
            preStop:
              sleep: {seconds: 10}
          resources:
            # No CPU limit: a throttled relay is a paused one.
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/relaymesh/config, readOnly: true}
            - {name: source, mountPath: /etc/relaymesh/source, readOnly: true}
            - {name: credentials, mountPath: /etc/relaymesh/credentials, readOnly: true}
      volumes:
        - name: config
          configMap: {name: relaymesh-config}
        - name: source
          configMap: {name: relaymesh-source}
        - name: credentials
          secret: {secretName: relaymesh-credentials, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: relaymesh
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: relaymesh}
