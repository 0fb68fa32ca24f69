apiVersion: v2
name: tandem
description: A replicated stream log with transactions across streams
type: application
version: 0.3.1
appVersion: "0.3.1"
kubeVersion: ">=1.25.0-0"
