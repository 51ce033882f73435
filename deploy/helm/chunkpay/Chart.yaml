apiVersion: v2
name: chunkpay
description: The brokers and the gateway pool of a chunkpay cluster
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
