package main

import (
	"cmp"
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

	"github.com/perchdb/perch/internal/lab/harness"
)

const applicationPod = `
initContainers:
  {{- include "perch.edge" .Subcharts.perch | nindent 2 }}
volumes:
  {{- include "perch.edgeVolume" .Subcharts.perch | nindent 2 }}
`

// render gives values to the packaged chart, as a part of an application's. It returns each file's text.
func render(t *testing.T, text string) (map[string]string, error) {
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
		return nil, err
	}
	return engine.Engine{}.RenderWithContext(t.Context(), application, values)
}

// objects are what the chart makes, and the application's pod.
type objects struct {
	set      apps.StatefulSet
	services []core.Service
	budgets  []policy.PodDisruptionBudget
	pod      core.PodSpec
}

func mustRender(t *testing.T, text string) objects {
	files, err := render(t, text)
	check(t, err)
	const templates = "game/charts/perch/templates/"
	return objects{
		set:      parseAll[apps.StatefulSet](t, files[templates+"nodes.yaml"])[0],
		services: parseAll[core.Service](t, files[templates+"services.yaml"]),
		budgets:  parseAll[policy.PodDisruptionBudget](t, files[templates+"budgets.yaml"]),
		pod:      parseAll[core.PodSpec](t, files["game/templates/pod.yaml"])[0],
	}
}

func parseAll[T any](t *testing.T, file string) (all []T) {
	for text := range strings.SplitSeq(file, "\n---\n") {
		var object T
		check(t, yaml.UnmarshalStrict([]byte(text), &object))
		all = append(all, object)
	}
	return all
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
	o := mustRender(t, fmt.Sprintf("{image: {repository: perch}, nodes: {region: use, ports: {admin: %d}}, edge: {nodes: ['%s'], port: %d, adminPort: %d}}",
		port(s.admin), s.client, port(s.edge), port(harness.FreeAddress())))
	set, pod := o.set, o.pod
	spec := set.Spec.Template.Spec
	run(t, root, "sh", "-c", fmt.Sprintf("chmod 755 . && chgrp %d etc/perch/* && chmod %o etc/perch/* && mkdir -p run/perch run/perch-edge && chmod 777 run/*", *spec.SecurityContext.FSGroup, *spec.Volumes[0].Secret.DefaultMode))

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

	awaitProbe(t, spec.Containers[0].ReadinessProbe.HTTPGet)
	awaitProbe(t, pod.InitContainers[0].StartupProbe.HTTPGet)
}

func awaitProbe(t *testing.T, probe *core.HTTPGetAction) {
	kubelet := http.Client{Timeout: time.Minute, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		response, err := kubelet.Get(fmt.Sprintf("%s://127.0.0.1:%d%s", cmp.Or(probe.Scheme, core.URISchemeHTTP), probe.Port.IntVal, probe.Path))
		check(t, err)
		check(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			return
		}
	}
	t.Errorf("%s never answered 200", probe.Path)
}

func TestTheChartNamesABadValue(t *testing.T) {
	for values, want := range map[string]string{
		"{nodes: {region: use}, edge: {nodes: ['a:1']}}":                                             "set image.repository",
		"{image: {repository: p}, edge: {nodes: ['a:1']}}":                                           "set nodes.region",
		"{image: {repository: p}, nodes: {count: 0}}":                                                "set edge.nodes",
		"{image: {repository: p}, nodes: {memoryMiB: 8GiB}}":                                         "memoryMiB",
		"{image: {repository: p}, nodes: {replicas: 3}}":                                             "replicas",
		"{image: {repository: p}, edge: {nodes: ['a:1']}, nodes: {region: use, evictable: [use-2]}}": "none of use-1",
	} {
		if _, err := render(t, values); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", values, err, want)
		}
	}
}
