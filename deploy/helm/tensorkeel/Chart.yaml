apiVersion: v2
name: tensorkeel
description: Weights and conversation caches by identity, as local memory
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.29.0-0"
