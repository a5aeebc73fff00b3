apiVersion: v2
name: tensorkeel
description: Weights and conversation caches by identity, as local memory
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.29.0-0"
