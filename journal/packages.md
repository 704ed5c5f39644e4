# Packages

**Problem.** There was no package or image. An operator built the binary, made a user, and copied a unit file by hand.

**Choice.** One Go program, `packaging`, makes an archive, a `.deb`, an image and a Helm chart from one binary. It calls nfpm, go-containerregistry and Helm as libraries,
so it needs no daemon and no registry. It is a module of its own: Helm brings Kubernetes's client with it, which takes about three minutes of CPU to compile, and should not be a dependency of the server.

| question | options | choice |
|---|---|---|
| With or without cgo? | Without it, one machine could build for every platform. But Pebble then keeps its cache and write buffers in Go's heap, and the shares of `--memory` assume that they are outside. Every figure was measured with cgo. | cgo, linked statically. Another kind of processor needs a cross compiler. |
| What is under the binary in the image? | A distribution's base, which has to be fetched and kept patched; or nothing. | Nothing. So there is no shell, and `perch status` is the tool inside a container. |
| How does a pod know its node's name? | A shell script that adds one to its ordinal; or pods named as the nodes are. | The StatefulSet has the region's name, and counts from 1. That needs Kubernetes 1.31. |
| One release for all regions? | Regions are different Kubernetes clusters, and how those reach each other differs from site to site. | One release for each region. The operator gives the addresses in the cluster file. |
| The edge | A Deployment; or a sidecar. The edge's point is that it lives and dies with the application. | A named template, which an application's chart includes. |
| A liveness probe? | The kubelet would kill a node that is slow to start after a crash, again and again. A node whose disk fails exits by itself. | None. |
| Does the `.deb` restart nodes? | Debian's habit is to. An unattended upgrade could then stop a majority at once. | It starts and restarts nothing. |

The unit now says `ExecStart=perch`, which systemd looks for in `/usr/local/bin` and `/usr/bin`. So one file serves both the package and a copy by hand.

## What is tested
Each test forms a cluster of one node with TLS and a user, and writes and reads a key through an edge.

- The archive is unpacked, and the checksums are compared.
- `dpkg` installs the `.deb` twice under a root of its own, and the units' command lines run there.
- The image is unpacked, and the chart's two containers run in it by `chroot`, as its user. The chart's readiness probe is then made.
- `go install` builds from a local git URL, at a tag.

[Maintenance](maintenance.md) has a run of the units under systemd, and of the chart against an API server.

**Only checked, not run:** the image has not run under a container runtime, nor the chart with a kubelet. The chart is rendered by Helm's engine,
and its objects are decoded strictly into Kubernetes's types. Only amd64 was built.
