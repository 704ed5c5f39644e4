package main

import (
	"path/filepath"

	"helm.sh/helm/v4/pkg/chart/v2/loader"
	chartutil "helm.sh/helm/v4/pkg/chart/v2/util"
)

func (r release) chart() (string, error) {
	chart, err := loader.Load(filepath.Join(checkout, "deploy/chart"))
	if err != nil {
		return "", err
	}
	chart.Metadata.Version = r.version
	chart.Metadata.AppVersion = r.version
	return chartutil.Save(chart, r.out)
}
