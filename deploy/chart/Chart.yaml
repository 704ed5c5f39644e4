apiVersion: v2
name: perch
description: One region's Perch nodes, and an edge to run beside an application
kubeVersion: ">=1.31.0-0"
# `go -C packaging run .` sets both to the release's number.
version: 0.0.0
appVersion: 0.0.0
