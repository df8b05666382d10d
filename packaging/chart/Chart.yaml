apiVersion: v2
name: wisp
description: The Wisp registry, with its core nodes and edges
# packaging/build.sh sets both versions.
version: 0.0.0
appVersion: "0.0.0"
# A load balancer with both TCP and UDP is stable since 1.26.
kubeVersion: ">=1.26.0-0"
