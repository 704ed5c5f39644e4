package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"
	"helm.sh/helm/v4/pkg/chart/common"
	"helm.sh/helm/v4/pkg/chart/common/util"
	chart "helm.sh/helm/v4/pkg/chart/v2"
	"helm.sh/helm/v4/pkg/chart/v2/loader"
	"helm.sh/helm/v4/pkg/engine"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"
)

const applicationPod = `
initContainers:
  {{- include "perch.edge" .Subcharts.perch | nindent 2 }}
volumes:
  {{- include "perch.edgeVolume" .Subcharts.perch | nindent 2 }}
`

// render gives values to the packaged chart, as a part of an application's. It returns the nodes' objects and the application's pod.
func render(t *testing.T, text string) (nodes, pod string, _ error) {
	perch, err := loader.Load(chartPath)
	check(t, err)
	application := &chart.Chart{
		Metadata:  &chart.Metadata{APIVersion: "v2", Name: "game", Version: "1.0.0"},
		Templates: []*common.File{{Name: "templates/pod.yaml", Data: []byte(applicationPod)}},
	}
	application.AddDependency(perch)
	given, err := common.ReadValues([]byte("perch: " + text))
	check(t, err)
	values, err := util.ToRenderValues(application, given, common.ReleaseOptions{Name: "perch"}, nil)
	if err != nil {
		return "", "", err
	}
	files, err := engine.Engine{}.RenderWithContext(t.Context(), application, values)
	return files["game/charts/perch/templates/nodes.yaml"], files["game/templates/pod.yaml"], err
}

// There is no Kubernetes here. The chart's objects must fit its types, and the containers'
// commands run inside the unpacked image, as its user.
func TestTheImageRunsAsTheChartSays(t *testing.T) {
	needRoot(t)
	image, err := tarball.ImageFromPath(imagePath, nil)
	check(t, err)
	check(t, validate.Image(image))
	file, err := image.ConfigFile()
	check(t, err)
	root := t.TempDir()
	unpack := exec.Command("tar", "x", "-C", root)
	unpack.Stdin = mutate.Extract(image)
	check(t, unpack.Run())

	s := newSite(t, filepath.Join(root, file.Config.Entrypoint[0]), filepath.Join(root, "etc/perch"))
	port := func(address string) uint16 { return netip.MustParseAddrPort(address).Port() }
	nodes, podText, err := render(t, fmt.Sprintf("{image: {repository: perch}, nodes: {region: use, ports: {admin: %d}}, edge: {nodes: ['%s'], port: %d}}", port(s.admin), s.client, port(s.edge)))
	check(t, err)
	var set apps.StatefulSet
	var pod core.PodSpec
	texts := append(strings.Split(nodes, "\n---\n"), podText)
	for i, object := range []any{&set, &core.Service{}, &policy.PodDisruptionBudget{}, &pod} {
		check(t, yaml.UnmarshalStrict([]byte(texts[i]), object))
	}
	spec := set.Spec.Template.Spec
	run(t, root, "sh", "-c", fmt.Sprintf("chmod 755 . && chgrp %d etc/perch/* && chmod %o etc/perch/*", *spec.SecurityContext.FSGroup, *spec.Volumes[0].Secret.DefaultMode))

	commandOf := func(container core.Container) *exec.Cmd {
		if container.Image != "perch:"+testVersion {
			t.Errorf("%s has the image %s", container.Name, container.Image)
		}
		args := []string{"--userspec", file.Config.User, root, file.Config.Entrypoint[0]}
		for _, arg := range container.Args {
			args = append(args, strings.ReplaceAll(arg, "$(POD_NAME)", fmt.Sprint(set.Name, "-", set.Spec.Ordinals.Start)))
		}
		return exec.Command("chroot", args...)
	}
	s.runMainJob(commandOf(spec.Containers[0]), commandOf(pod.InitContainers[0]))

	probe := spec.Containers[0].ReadinessProbe.HTTPGet
	kubelet := http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		response, err := kubelet.Get(fmt.Sprintf("%s://127.0.0.1:%d%s", probe.Scheme, probe.Port.IntVal, probe.Path))
		check(t, err)
		check(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			return
		}
	}
	t.Error("the node never passed its probe")
}

func TestTheChartNamesABadValue(t *testing.T) {
	for values, want := range map[string]string{
		"{nodes: {region: use}, edge: {nodes: ['a:1']}}":     "set image.repository",
		"{image: {repository: p}, edge: {nodes: ['a:1']}}":   "set nodes.region",
		"{image: {repository: p}, nodes: {count: 0}}":        "set edge.nodes",
		"{image: {repository: p}, nodes: {memoryMiB: 8GiB}}": "memoryMiB",
		"{image: {repository: p}, nodes: {replicas: 3}}":     "replicas",
	} {
		if _, _, err := render(t, values); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", values, err, want)
		}
	}
}
