apiVersion: v2
name: perch
description: One region's Perch nodes, and an edge to run beside an application
kubeVersion: ">=1.31.0-0"
# The command that makes the packages sets both of these.
version: 0.0.0
appVersion: 0.0.0
