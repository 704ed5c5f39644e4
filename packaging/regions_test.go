package main

import (
	"fmt"
	"slices"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

func (o objects) labelsOf(pod string) labels.Set {
	return labels.Merge(o.set.Spec.Template.Labels, labels.Set{apps.StatefulSetPodNameLabel: pod})
}

// evictInTurn returns the pods that the budgets would let go, if none came back.
func (o objects) evictInTurn(t *testing.T, pods ...string) (evicted []string) {
	for _, pod := range pods {
		budgets, isAllowed := 0, false
		for _, budget := range o.budgets {
			selector, err := meta.LabelSelectorAsSelector(budget.Spec.Selector)
			check(t, err)
			left := slices.DeleteFunc(slices.Clone(pods), func(other string) bool {
				return other == pod || slices.Contains(evicted, other) || !selector.Matches(o.labelsOf(other))
			})
			if selector.Matches(o.labelsOf(pod)) {
				budgets++
				isAllowed = len(left) >= budget.Spec.MinAvailable.IntValue()
			}
		}
		if budgets != 1 {
			t.Fatalf("%s has %d budgets", pod, budgets)
		}
		if isAllowed {
			evicted = append(evicted, pod)
		}
	}
	return evicted
}

func TestOnlyTheNamedPodsCanBeEvictedAndOneAtATime(t *testing.T) {
	for _, c := range []struct {
		values     string
		pods, want []string
	}{
		{"count: 1", []string{"use-1"}, nil},
		{"count: 3", []string{"use-1", "use-2", "use-3"}, nil},
		{"count: 3, firstOrdinal: 2, evictable: [use-3, use-4, use-4]", []string{"use-2", "use-3", "use-4"}, []string{"use-3"}},
		{"count: 2, evictable: [use-2]", []string{"use-2", "use-1"}, []string{"use-2"}},
	} {
		o := mustRender(t, fmt.Sprintf("{image: {repository: p}, edge: {nodes: ['a:1']}, nodes: {region: use, %s}}", c.values))
		if got := o.evictInTurn(t, c.pods...); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v can be evicted, and not %v", c.values, got, c.want)
		}
		if o.set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
			t.Errorf("%s: an upgrade restarts pods by itself", c.values)
		}
	}
}

func TestARegionCanHaveBackupsATimeDaemonAndAddressesAbroad(t *testing.T) {
	o := mustRender(t, `{image: {repository: p}, imagePullSecrets: [{name: registry}], edge: {nodes: ['a:1']}, nodes: {
		region: euw, count: 2, hostNetwork: true, priorityClassName: high, ports: {sentinel: 6601},
		service: {type: LoadBalancer, annotations: {all: x, address: any}, annotationsOf: {euw-2: {address: fixed}}},
		env: [{name: AWS_REGION, value: eu}], envFrom: [{secretRef: {name: s3}}],
		volumes: [{name: backups, nfs: {server: s, path: /b}}], volumeMounts: [{name: backups, mountPath: /backups}]}}`)
	pod := o.set.Spec.Template.Spec
	node := pod.Containers[0]
	got := fmt.Sprint(pod.HostNetwork, pod.DNSPolicy, pod.PriorityClassName, pod.ImagePullSecrets[0].Name, node.Env[1].Value,
		node.EnvFrom[0].SecretRef.Name, pod.Volumes[len(pod.Volumes)-1].NFS.Path, node.VolumeMounts[len(node.VolumeMounts)-1].MountPath)
	if want := fmt.Sprint(true, core.DNSClusterFirstWithHostNet, "high", "registry", "eu", "s3", "/b", "/backups"); got != want {
		t.Errorf("the pod has %s, and not %s", got, want)
	}
	if len(o.services) != 3 {
		t.Fatalf("there are %d services", len(o.services))
	}
	for i, address := range []string{"any", "fixed"} {
		service := o.services[1+i]
		selector := labels.SelectorFromSet(service.Spec.Selector)
		if !selector.Matches(o.labelsOf(fmt.Sprint("euw-", 1+i))) || selector.Matches(o.labelsOf(fmt.Sprint("euw-", 2-i))) {
			t.Errorf("%s selects %v", service.Name, selector)
		}
		var ports []string
		for _, port := range service.Spec.Ports {
			ports = append(ports, fmt.Sprint(port.Port, port.Protocol))
		}
		slices.Sort(ports)
		got := fmt.Sprint(ports, service.Spec.PublishNotReadyAddresses, service.Annotations)
		if want := "[6401 6601 7401 7401UDP 8401] true map[address:" + address + " all:x]"; got != want {
			t.Errorf("%s has %s, and not %s", service.Name, got, want)
		}
	}
}
