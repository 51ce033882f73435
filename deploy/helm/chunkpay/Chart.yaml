apiVersion: v2
name: chunkpay
description: The brokers and the gateway pool of a chunkpay cluster
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.30.0-0"
