apiVersion: v1
kind: Service
metadata:
  name: relaymesh-peers
spec:
  clusterIP: None
  # A relay becomes ready only through its links, so the first ones must find each other before that.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: relaymesh}
  ports:
    - {name: peer, port: 4444, protocol: UDP}
    - {name: admin, port: 4445, protocol: TCP}
---
apiVersion: v1
kind: Service
metadata:
  name: relaymesh
spec:
  type: LoadBalancer
  # Relays limit and log clients by their own addresses.
  externalTrafficPolicy: Local
  selector: {app.kubernetes.io/name: relaymesh}
  ports:
    - {name: quic, port: 443, targetPort: quic, protocol: UDP}
    - {name: websocket, port: 443, targetPort: websocket, protocol: TCP}
