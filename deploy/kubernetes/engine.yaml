# What an engine's pod needs to reach the node on its machine. Checked against Kubernetes' schemas, and not run.
# The shared memory is passed over the socket, so it needs neither /dev/shm nor hostIPC.
apiVersion: v1
kind: Pod
metadata: {name: engine, namespace: tensorkeel}
spec:
  nodeSelector: {tensorkeel: node}
  securityContext:
    # Root would be no administrator either, but could join their group by itself.
    runAsUser: 1000
    runAsNonRoot: true
    supplementalGroups: [7420]
  containers:
    - name: engine
      image: your-engine
      env:
        - {name: TENSORKEEL_SOCKET, value: /run/tensorkeel/node.sock}
      volumeMounts:
        # Connecting needs no right to write here, and with one an engine could replace the socket.
        - {name: sockets, mountPath: /run/tensorkeel, readOnly: true}
  volumes:
    # The directory and not the socket, which is made anew when the node restarts.
    - {name: sockets, hostPath: {path: /run/tensorkeel, type: Directory}}
