apiVersion: v2
name: tidewater
description: One Tidewater job, with its controllers, its workers, and a scaler that follows its schedule or autoscaler.
type: application
version: 0.2.0
kubeVersion: ">=1.27.0-0"
